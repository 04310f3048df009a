# A guest that was paused, resized and migrated kept its old size

Found by an independent tester (a model), whose part was "clients". The script is
`growth_lost_in_paused_migration.py`. The guest still showed 1 GiB of 2 GiB after it resumed on the
destination.

## Cause

The destination's QEMU read the new size when it started, which the host took for proof that the guest knew
it.

## Fix

The source tells the destination which size its guest was told. The destination reports that size until the
rings start, and then announces the growth as usual.

## Test

`test_paused_guest_sees_growth_after_migration`.

## Costs and alternatives

An unconditional announcement was not tried: from memory of its source, QEMU 7.2 interrupts the guest only if
the size differs from what it read before.
