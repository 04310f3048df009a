# With two racks, a tail kept one copy

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`two_racks_one_loss_refuses.py`. One loss still refused the volume until an operator accepted the risk.

## Cause

The only host of another rack was the silent mirror.

## Fix

The new holder stores the tail itself, even in the rack of its source.

## Test

`SealedTailTest.NewOwnerInRackOfOnlyFencedCopyStoresTail`.

`NewOwnerInRack...` was written with the fix.
It was seen to fail only later, when the holder's own copy was disabled.
