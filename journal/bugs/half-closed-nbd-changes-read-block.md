# A dead NBD client's write changed a block between two reads

Found by an independent tester (a model), whose part was the repairs of earlier fixes. The script is
`half_closed_nbd_changes_read_block.py`. The client was behind a relay, and its write waited for the dirty budget.

## Cause

[An earlier fix](half-closed-nbd-writes-fail.md) let the waiting writes of a half-closed connection continue.

## Fix

They were cancelled like those of a closed one, which brought the earlier bug back. Now
[only an overlapping request](half-closed-unread-write-changes-block.md) cancels them.

## Test

`ConnectionGroupTest.WaitingWriteOfHalfClosedConnectionEndsBeforeALaterRead`. Its first version checked the block's
contents and passed without the fix, because the test volume never resumes a waiting write. It now checks the reply.
