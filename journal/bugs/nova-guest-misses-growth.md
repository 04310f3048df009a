# Open: a guest misses growth while it is saved, or paused for two migrations

Found by an independent tester (a model), whose part was the clients and connectors. The script is
`nova_guest_misses_growth.py`. The guest kept its old size.

## Cause

QEMU interrupts the guest only if the size differs from the one that it read at its start, and a new QEMU gets the
guest's size only as the destination of a first migration.

## Fix

None.

## What failed

Publishing the old size from a destination that has started no ring did not fix the second case, and was removed.

## Test

`test_saved_guest_sees_growth_after_its_restore` and `test_paused_guest_sees_growth_after_two_migrations` are expected
failures.
