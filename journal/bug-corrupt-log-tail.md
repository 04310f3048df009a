# A corrupt last record reverted a write

The documents already had this limit. The script is `corrupt_log_tail.py`. A write that was acknowledged 25 s
earlier reverted.

## Cause and fix

See [bug-corrupt-middle-record-drops-later-writes.md](bug-corrupt-middle-record-drops-later-writes.md).

## What remains

A record that commits in the last 250 ms before both hosts crash has no mark. If it is then corrupt on both,
the devices equal those after a power loss that tore it on both, when the volume must serve without it. Only a
second synced write before each acknowledgement could tell them apart.

## Test

`LogCorruptionTest.CorruptLastRecordFailsItsReadsUntilItIsOverwritten`.
