# An update during a migration exceeded the destination's capacity

Found by an independent tester (a model), whose part was "operator". The script is
`update_exceeds_destination_capacity.py`. A host with `max_paid_iops` of 200,000 ended with 215,000.

## Cause

`volume update` reserved the new rate only on the attached host.

## Fix

Its transaction reserves the rate on every host whose sum counts the volume.

## Test

`HostCapacityTest.UpdateDuringMigrationStaysWithinLimitOfDestination`.
