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

[Format 2](../decisions/log-format-2.md) stores a fingerprint of each sector's earlier contents, which closes most of the case. The lost write remains,
as a [joint rollback](joint-log-rollback.md).

## A corrupt header after an unwritten batch

Two batches are in flight, and the second could be acknowledged while the first had written nothing. Only the first one's header gives the position of the second,
so replay did not notice if that was corrupt. No rule of replay alone can: the same pages could be the guest's data in one long batch without its header.

A batch now completes only when every earlier header of its segment is durable. Only the last two options were built.

| Option | Result |
|---|---|
| A segment for each batch in flight | Twice the open segments, which the smallest logs do not have |
| Reserve each header's page two batches ahead | Header and data are no longer adjacent, so every batch is two writes |
| Repeat the header after an overlapping batch | A page more for most batches under load, and one corrupt range covers both |
| Complete batches in order | One hung write stops the stream |
| Complete in order, and write the earlier headers again if their batch is late (chosen) | No change of format. A crash leaves a header without its data, which is an ordinary torn batch |

The first version let the late batch complete during the second write of its header, against I4. It now waits for both.
A batch that was written also fails if the device has failed meanwhile, because the failed write may be the one before it.
If both writes of the header hang, the stream stops until the device counts as hung.
The cost is that a batch which overtakes another waits for it, at most for its own latency or 1 ms, plus a write for each header. That was not measured on a real drive.
In simulation, the worst window of mixed guests at half capacity had a mean of 0.944 over 12 seeds, against 0.952 before; one seed missed 0.9 in each version.
`LongPaidRateTest` passed before the change and got 0.85 with it, for a reason that was not traced.

## Test

`LogCorruptionTest.CorruptLastRecordFailsItsReadsUntilItIsOverwritten`, `CorruptRecordWithoutCommitMarkIsNotServedStale`, the two tests `*IsDetectedWithoutAWitness`,
`CorruptHeaderAfterAnUnwrittenBatchIsReported` and `ReorderedBatchTest`.
