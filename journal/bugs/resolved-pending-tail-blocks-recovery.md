# A resolved pending tail blocked every recovery

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`resolved_pending_tail_blocks_recovery.py`. No release had this bug.

## Cause

Resolving a tail kept its pending flag, and recovery waited for a copy that was no longer needed. The flag's
first test missed it, because there the copy still completed after its source was lost.

## Fix

A resolution clears the whole tail, and recovery ignores the flag of an empty one.

## Test

`PendingTailTest.SurvivorDropsTail`.
