# A dead NBD client's write changed a block between two reads

Found by an independent tester (a model), whose part was the repairs of earlier fixes. The script is
`half_closed_nbd_changes_read_block.py`. The client was behind a relay, and its write waited for the dirty budget.

## Cause

[An earlier fix](bug-half-closed-nbd-writes-fail.md) let the waiting writes of a half-closed connection continue.

## Fix

They are cancelled like those of a closed one. The cost is that the earlier bug returns, and that a request of an
open connection now causes it too.

## Test

`ConnectionGroupTest.WaitingWriteOfHalfClosedConnectionEndsBeforeALaterRead`. Its first version checked the block's
contents and passed without the fix, because the test volume never resumes a waiting write. It now checks the reply.
