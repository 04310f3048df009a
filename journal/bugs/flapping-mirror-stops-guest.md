# A flapping mirror stopped the guest at 128 fragments

Found by an independent tester (a model), whose part was "handoff". The script is
`flapping_mirror_stops_guest.py`. Reads and writes waited until the whole backlog was destaged.

## Cause

Only destage removed fragments, and the oldest one held the backlog.

## Fix

Above 128 fragments the holder copies the smallest one's records under its successor's epoch, and removes it.
Those sequences were never used in that epoch, and older hosts see an ordinary fragment. New writes wait for
the merge.

The first attempt only kept reads working and let writes wait for destage. The script's write then failed, so
the merge was added.

## Test

`LogLivenessTest.WritesContinueThroughAnyNumberOfMirrorChanges`.

`WritesContinueThroughAnyNumberOfMirrorChanges` was written with the fix.
It was seen to fail only later, when merging was disabled.
