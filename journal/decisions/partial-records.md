# Partial records

**Built, measured and removed.** Commit 3364548 has the whole design. It doubled cold sector writes at depth 1, but it
added a way to lose data inside the failure model: a merged block reaches one replica, power fails, and that replica's block
is unreadable. The two others then give up their intact older block as they catch up, and the log has only some sectors.
They cannot simply keep it, since a restarted replica cannot prove that it was not rolled back. With whole records the log
repairs that block.

A second reader reproduced another loss in the simulator. Destage asked only the in-sync replicas before it marked a block as
unreadable. If the one intact replica had been evicted while its node was down, that mark replaced it on its return. Waiting
while a replica is joining, or evicted and suspended, fixed that case; the fix was not committed.

The rest of this entry describes the design as it was built.

## Problem

A write of part of a block that only the backend has waited for a backend read before it was logged:
1,639 IOPS at depth 1, against 10,569 on cached blocks. Nearly every write of the CloudPhysics trace has
two such edges.

Logging the sectors alone is easy. The difficulty is destage. Storage nodes write in place, and rely on the
host's log to repair a block that a power loss has torn on all replicas. With a partial record, the block
that is being overwritten is the only source of the other sectors.

## Options

Only the chosen ones were built. The others failed on paper, for the reasons given.

| Protection against the torn block | Verdict |
|---|---|
| The owner reads the block in the background and logs the whole of it as a new record. Destage stops at a record that is not completed | A mirror that takes the lease cannot open a fragment, nor can a host without a second rack, so neither could ever empty its log. The completion also needs log space that only destage frees (I12). It needs one of the other options as its fallback, and then adds nothing |
| Replace the record on its copies by the completed block, under the same key | It needs no fragment. But equal keys would no longer mean equal contents, which replay, repair and relocation assume. A copy that is down keeps the partial version, and the replacement needs log space too |
| Write the replicas one after another | With two in sync, one torn and one lost leave nothing. Every later holder would have to keep the same order |
| Send the sectors, and let each replica merge them | A replica that missed an earlier write would give a wrong block the highest version. It ends the rule that the order of writes does not matter |
| The host first writes the block to a scratch area of the backend | It needs a directory, an address space, access control and deletion for that area, and a second round trip |
| **The storage node writes the block through its journal** | Chosen. The host keeps no new state, and any lease holder can destage from one copy. It costs a second write of the block on each replica, and only if it replaces data |

| Several partial writes of a block | Verdict |
|---|---|
| A chain of records with byte ranges | The index needs a list for each block, with a bound. Supersession, cuts and migration all have to follow it |
| **Each record repeats the sectors of the previous one** | Chosen. The latest record still supersedes all others, so the index, trimming and recovery are unchanged. The mask fits in unused bits of the log entry and of both indexes. Eight sequential sectors end as a whole record and never read the backend. A write of part of a sector, which virtio-blk cannot express, still waits |

A record with two partial edges would save up to two log entries for a misaligned write. Every consumer would
then have to split extents, so each partial edge is a record of its own.

## What the consumers needed

| Consumer | Finding |
|---|---|
| Reads | The stored block may be newer than the record, or older than the next one. So the record is chosen after the backend has answered, and the read repeats if the first one was destaged meanwhile |
| Records that are sent again | Recovery may keep a partial record and a later whole one, and destage the second. Sending the first again put old sectors over the new block. It now takes the contents of the newest queued record of its block |
| A block without an intact replica | Waiting would stop the volume's destage for good, and dropping the record could serve the block stale if a replica became readable. Destage stores a bad block instead, after ten failed reads |
| A lost group | It looked the same as a bad block, but ends when a device returns. It got its own error code. That showed that salvage would have listed its blocks as unreadable |
| Catch-up | It copied an unfinished write in place, so a second power loss could tear the two old copies. An in-sync replica now copies atomically |
| Image cuts, hot sets | They merge with the stored or cached block. The gate and I20 already keep that current |
| Summaries, replay, relocation, repair | They only carry the mask |

One case remained, for which the design was removed. A replica that catches up must record a newer version even
if the source's block is unreadable, and so gives up its intact older block. The log used to repair that.

## Results

fio over NBD, on tmpfs, with a 1 GiB cache and 1 GiB of cold data. An idle 32-core Zen 3 machine, three
alternating runs, in IOPS. The first two rows ran for 3 s and the others for 0.5 or 1 s. The new binary had
neither the backlog rule below nor pipelined destage.

| Writes | 0b7ffac | Partial records |
|---|---|---|
| Random 512 B, cold, depth 1 | 3,872 / 3,970 / 4,082 | 8,833 / 8,778 / 8,040 |
| The same at depth 32 | 37,557 / 38,070 / 37,144 | **14,484 / 14,677 / 16,064** |
| Random 512 B, cached, depth 1 | 9,883 / 9,127 / 8,049 | 8,493 / 8,269 / 7,384 |
| Random misaligned 4 KiB, cold, depth 1 | 4,106 / 3,918 / 3,812 | 7,387 / 7,711 / 7,341 |
| The same at depth 32, partly a burst | 10,952 / 10,583 / 11,142 | 19,691 / 18,020 / 17,978 |
| Sequential misaligned 4 KiB, cold, depth 32 | 28,370 / 29,762 / 27,600 | 28,598 / 29,222 / 30,339 |
| Sequential 512 B, cold, depth 32 | 81,531 / 79,208 / 79,299 | 73,814 / 67,090 / 66,786 |

At depth 1 a cold write is now as fast as a cached one. The loss at depth 32 was unexpected: that writer fills
its budget, and partial records destaged at only 15,000 a second. The probable causes are that a round reads
before it writes, and the journal's second write and sync; it was not profiled. Such a writer gains nothing from an early
acknowledgement, so above 35% of the budget a write reads first, as before. The cached row and the last
one are about 10% lower, which is not explained.

The final version was measured only on a Zen 5 machine with a load average of 90, with
`bench/wide.py partial --job-duration 8s`. It includes the other changes since 0b7ffac.

| Random 512 B | 0b7ffac | Final |
|---|---|---|
| Cold, depth 1 | 2,270 / 2,129 / 1,626 | 7,744 / 9,247 / 8,801 |
| Cold, depth 32 | 14,893 / 14,559 / 15,248 | 14,759 / 18,608 / 18,448 |
| Cached, depth 1 | 14,912 / 8,409 / 11,006 | 11,125 / 6,674 / 9,987 |
| The CloudPhysics trace, cold, depth 1 and 32; one run | 3,041 and 7,525 | 5,976 and 12,537 |

That machine cannot show whether depth 32 is back at 37,000.

## Remaining gaps

One run of `bench/wide.py` on the same loaded machine, against nbdkit's memory plugin. The script had been
broken since each attachment got its own socket.

| Operation | twinblk | nbdkit |
|---|---|---|
| `qemu-img map` of 16,384 extents | 2.5 s | 0.3 s |
| `qemu-img convert` of a sparse 500 GB image to the volume | 5.8 s | 1.1 s |
| The trace at depth 1, cold | 221 MB/s | 1,011 |
| Cached 1 MiB reads at depth 2 | 817 MB/s | 3,103 |
| 1 MiB writes at depth 2 | 434 MB/s | 841 |

## Tests

20,000 seeds passed before pipelined destage and the backlog rule, and 20,000 more with them. The first logged
587,520 partial records, merged 162,574 in reads and 10,675 in images, updated 228 that were sent again, and
replayed journaled data 13,751 times.

Each of these mutations fails a test of `partial_record_test.cc`, except where noted.

| Mutation | Result |
|---|---|
| Destage writes in place | The block is unreadable after a power loss. 400 random seeds did **not** find it: the window is about 300 µs |
| A lost group counts as a bad block; one failed read is enough | The block is lost |
| The record is chosen before the backend read | Sectors `32333333`, which no write order gives |
| The read does not repeat after a destage | Sectors `11411111` instead of `33433333` |
| Records are sent again unchanged | Sectors `32333333` |
| The image copy does not merge | Zeroes in the image |
| The hot set does not merge | 7 of 400 random seeds fail |
| Catch-up writes in place | `CatchUpDoesNotTearTheLastCopiesOfTheOldBlocks` fails |

The first versions of the tests for the read and for resending passed with their mutations: the backend read
was never late enough, and the second record always survived the crash.
