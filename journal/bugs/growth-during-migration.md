# The other host of a migration rejected requests after a resize

Found by an independent tester (a model), whose part was "clients". The script is
`growth_during_migration.py`. A read of an acknowledged block in the new range failed with `IOERR` on the
destination.

## Cause

`volume update` told only the attached host, and the frontends validated requests against the size that their
host knew.

## Fix

The update tells both hosts, the attached one last. That message can be lost, so during an open migration a
host also reads the record from a manager before it rejects a request, its guest's or a forwarded one.

## Test

`ManagerTest.UpdateDuringMigrationReachesTheDestination`, and `RequestBeyondOutdatedSizeIsServed` for each
protocol.

`MigrationTest.HostThatMissedGrowthRejectsNoRequestForTheNewRange` loses the message.

## Costs and alternatives

During a migration, an invalid request takes 10 ms and [can wait](invalid-request-needs-destination.md) for a manager.
