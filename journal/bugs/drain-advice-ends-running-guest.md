# The advice of `node drain` ended a running guest's export

Found by an independent tester (a model), whose part was "clients". The script is
`drain_advice_ends_running_guest.py`. After the migration of an unwritten disk, the advised `--commit` changed
nothing, and the advised `--abort` took the disk from the guest.

## Cause

One message served all three open phases of a migration.

## Fix

Each phase has its own advice, with the condition under which it is safe. In `moved` it is `attach --force` to
the destination, which ends only the source's export.

## Test

`test_drain_advice_keeps_a_migrated_guest_that_has_not_written` runs the advised command.

## Costs and alternatives

Letting `--commit` close a moved migration was rejected: the documented `pause-before-switchover` procedure
commits first and may still have to abort.
