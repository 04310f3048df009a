# A read of a pending tail waited for the whole backlog's copy

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`tail_read_waits_for_backlog.py`. No release had this bug.

## Cause

The repairer tried the tail once in each round. A host that returned just afterwards got the backlog first.

## Fix

It keeps trying the tail beside the round's other repairs. Ending the round instead was simpler, but a tail
without a target would then have kept other fragments from getting their second copy.

## Test

`SealedTailTest.TailIsCopiedAgainDuringRepairOfBacklog`.
