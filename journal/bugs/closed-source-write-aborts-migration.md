# An exited client's admitted write aborted a committed migration

A developer (a model) read it in the code, and an independent tester (a model) reproduced it. The script is `closed_source_write_aborts_migration.py`.
The client of a cut-off source sent a write and exited. After `--commit`, the destination's guest read the block. When the partition ended, the volume
returned to the source, the block changed, and the only running guest got `EIO`.

**Cause.** [An earlier fix](closed-destination-write-overwrites-source.md) dropped only writes that waited for admission. An admitted one is in the commit
queue, which did not know its connection. It demanded the volume and was sent again.

**Fix.** A record is marked when its connection closes or receives an error for it. Once the attachment has moved, a queue with only such records is dropped,
also if the source missed both the move and an abort. The seal of the source's fragment has decided whether they took effect. A cancelled partial
write that has not ended yet no longer demands the volume either.

**Rejected.** Dropping single records: a later one may contain their data, or stand in for an earlier one of an open connection. Keeping them without
demanding the volume: the source's next connection would wait for them indefinitely.

**Test.** `AdmittedWriteTest`. The script passes over NBD and vhost-user-blk.

**Cost.** A client that shuts down its sending side gets `EIO` for the writes that had not committed at the move.

**Limit.** If an open connection of the source also had an admitted write, the whole queue committed, until [a later fix](closed-write-commits-beside-open-write.md).
