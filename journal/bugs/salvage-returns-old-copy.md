# A second salvage returned the copy of an earlier outage

Found by an independent tester (a model), whose part was "operator". The script is
`salvage_returns_old_copy.py`. The command reported success with blocks that had been overwritten and destaged
since.

## Cause

Any target with the source's id counted as this command's result, and an incomplete one was resumed at its
stored offset.

## Fix

Another command's complete target is compared with the source, byte for byte, and the command fails if they
differ. It is never overwritten, since it may hold blocks that the source has lost since. An incomplete target
is copied again from its start, including the ranges that the source has discarded. It is resumed only by the
same command, or if the source's record has had one refusal and one epoch throughout.

## Test

`SalvageTest.CompleteCopyOfEarlierContentsIsRejectedAndKept` and
`ResumedCopyHasTheWritesAndDiscardsSinceItsInterruption`.

## Costs and alternatives

Repeating a finished salvage reads both volumes, and fails once the target was attached. While no host has
recorded the refusal, a salvage that timed out starts again.

Comparing only the source's epoch was the first idea. It is no proof while the refusal is only a manager's
view: two hosts that were paused can destage without changing the record.
