# A corrupt last record reverted a write

The documents already had this limit. The script is `corrupt_log_tail.py`. A write that was acknowledged 25 s
earlier reverted.

## Cause and fix

See [bugs/corrupt-middle-record-drops-later-writes.md](corrupt-middle-record-drops-later-writes.md).

## The wrong argument

A record that committed in the last 250 ms had no mark, and still reverted if it was corrupt on both crashed hosts. This entry called that
impossible to fix. Its two runs were a power loss that tore one sector on both copies, and an acknowledged write whose sector then returned to
its earlier contents on both. Those runs do leave identical bytes. But they cover only that one corruption, which is a lost write. Any other
value of the sector is one that no power loss produces, because sectors are atomic. The log merely did not know the earlier contents.

One rule was tried then: a record with a header and bad data on both copies fails its reads. Within 1,500 random seeds, a power loss of
the whole cluster made a block unreadable that had no corruption, so it was not kept.

[Format 2](../decisions/log-format-2.md) stores a fingerprint of each sector's earlier contents, which closes most of the case. Two parts remain. One is the lost write,
a [joint rollback](joint-log-rollback.md). The other is a corrupt header after a batch that was never written, whose position replay does not know.
That is not impossible to fix, and `CorruptHeaderAfterAnUnwrittenBatchIsReported` is an expected failure.

## Test

`LogCorruptionTest.CorruptLastRecordFailsItsReadsUntilItIsOverwritten`, `CorruptRecordWithoutCommitMarkIsNotServedStale` and the two tests `*IsDetectedWithoutAWitness`.
