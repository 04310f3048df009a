# A bad sector blocked the appends of a full log for 30 s

An independent tester (a model) read this in the code. It has no script, and was reproduced in a unit test. No
release had this bug.

## Cause

Compaction [repeats a failed read](transient-read-error-erases-record.md) until the record is repaired. The
repair is an append, which waited for that compaction.

## Fix

Compaction gives up on the sector as soon as the repair is queued, which takes up to about 1 s. It still waits
30 s for a record that has no other copy, since giving up would erase it.

## Test

`LogSpaceTest.RepairOfUnreadableRecordUnblocksAppendsToFullLog`.
