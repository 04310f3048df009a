# A returning copy's trim point brought back a dropped tail

An independent tester (a model) read this in the code. It has no script, and was reproduced in the simulator. A
block changed to an unacknowledged write between two reads. No release had this bug.

## Cause

A holder destaged a pending tail, and stored the trim point on only one copy of its open fragment. While that
copy was silent, the tail's source was lost, so the tail was dropped and the earlier record was served. The copy
then returned, and its trim point made that record count as destaged.

## Fix

While a fragment has dropped records, the trim points of sealed fragments' copies are ignored. The earlier
record is therefore destaged again. That ignored [too many](dropped-tail-ignores-mirror-trim.md) at first.

## Test and cost

`MissedDropTest.TrimPointOfReturningCopyDoesNotBringBackDroppedTail`. The records that such a copy has freed
count as missing on it, so the loss of their other copy in that time refuses the volume.
