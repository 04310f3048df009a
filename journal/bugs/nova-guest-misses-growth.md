# A guest missed growth while it was saved, or paused for two migrations

Found by an independent tester (a model), whose part was the clients and connectors. The script is
`nova_guest_misses_growth.py`. The guest kept its old size.

## Cause

QEMU 7.2 interrupts the guest only if the size differs from the one that it read at its start, and a new QEMU gets the
guest's size only as the destination of a first migration.

## Fix

The knowledge travels with the guest. A ring stop leaves a [hash of the guest's size](../../docs/reference/formats/inflight-region.md#the-size-tag)
in the used ring. If a start finds the hash of another size than QEMU has, the host announces the volume's size less one sector,
and then the size. Sizes only grow, so the guest never sees a smaller disk than before.

## What failed

Publishing the old size from a destination that has started no ring did not fix the second case, and was removed. A size that the
host remembers would not survive its restart, and cannot tell a restored guest from a new one.

## Test

`test_saved_guest_sees_growth_after_its_restore` and `test_paused_guest_sees_growth_after_two_migrations` were expected
failures. `RestoredGuestIsToldOfGrowthOnlyIfItHasMissedIt` failed before.

## Cost

Such a guest gets two interrupts, 100 ms apart. The hash misses growth by a multiple of 16,381 sectors, and a guest that an earlier
release has stopped has none.
