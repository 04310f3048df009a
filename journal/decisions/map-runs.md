# Runs in the volume map

## Problem

A checkpoint merged every change into its leaf, and was due after five minutes, 40 commits, an attach or a
detach, whatever the map's size. 30,000 random writes to a full 256 GiB volume change 24,000 of its 65,000
leaves, so each write cost 17 KB and 34 µs of map work, three times the cost of its data. The target
was 3 KB and 5 µs, with bounded memory and a first read within 2 s of a failover.

The checkpoint has five jobs, and only the last needs the leaves: it bounds the chain of records, makes new stripes
collectable, publishes the watermark, frees the overlay's memory, and finds the overwritten blocks.

In `full-host-large --scale 0.25` the map is a smaller matter. One profile of the back thread at 98acf307 (43,000 samples) gave it 11%: the overlay 3.9,
the read path 1.9, merges 1.6, the stripe table 1.1, encoding and decoding leaves 1.0, stripe batches 1.0, and collection 0.6. An index within each leaf could save about 0.5%, and was not built.
With this change and long spans the share is 12.6% of a cheaper thread, so this is **no measured gain for that benchmark**. Its volumes at that scale are mostly too small for runs, and no function has over 1.5%.

## Options

`StripeCostTest.DISABLED_MeasureLargeMap` with `TWINBLK_BLOCK_COUNT=67108864`: 256 GiB on the fake store, 8+3,
no cached leaf. A figure covers all checkpoints through the first merge, and the commits. The bytes are exact. The times are single runs on a busy
machine, without a network.

| For each write | 30,000 writes a checkpoint | 1,500 (five a second) | Load of the map |
|---|---|---|---|
| Merge at every checkpoint (`TWINBLK_USES_RUNS=0`) | 10,997 B, 19 and 25 µs | 18,328 B, 61 µs | |
| The unmerged changes as deferred entries in the checkpoint (9879e174) | 1,160 B, 7.7 µs | 5,109 B, 31 µs | 0.29 s |
| **Runs in map pages** | **382 B, 3.2 to 4.2 µs** | **3,036 B, 25 µs**; with the final limits 2,784 B | 0.33 to 0.43 s, for 3.6 million |
| Only a larger overlay, replayed from the records (not built) | Calculated: 520 B with 40 commits for a merge | Calculated: 6,400 B | 0.5 s for 3 million |

- **The larger overlay** needs no format, and would be enough for a steady writer with long spans. But only a
  checkpoint ends the chain of records, which a load reads one at a time, makes small stripes collectable, and covers the
  stripes of an earlier holder. So every attach, detach and 40th commit would still rewrite the map, and collection's rounds and snapshots are commits too.
- **Deferred entries** need no format either: the checkpoint already had them, for unreadable leaves. But each checkpoint
  repeats all of them, up to 44 MB, encodes them without yielding, and every server's sweep reads every checkpoint.
- **Runs** reuse the same overlay in memory, so lookups, collection, diffs and salvage are unchanged. Only its storage is
  new: a list of pages that are assigned in order. Nothing searches a run on disk, which would add device reads to a cold read.

Merging single leaves when they have enough changes was rejected on paper: it dirties every bitmap and index page at each
checkpoint, and old runs would then hold entries that a leaf has superseded.

On real processes, `bench/cliffs.py large-map --scale 0.125` (32 GiB and 3,750 writes; one run each on four shared CPUs):

| For each write | 98acf307 | Runs |
|---|---|---|
| The checkpoint | 15,720 B, 21 µs | 243 B, 3.3 µs |
| With the earliest merge, at a 64th of the volume | | 893 B, 5.0 µs |
| The same at a 128th, the first limit | | 1,541 B, 6.2 µs |

The scenario used to measure only the checkpoint at a detach. That would now leave the merge out, so it adds it.
At the full 256 GiB, one run gave **208 B and 1.5 µs** for the checkpoint. Its second phase cost only 33 B a write, so it contained no merge, and its total is
invalid. The probable cause is that fio repeated the first phase's offsets, which left the count at the very limit. The scenario now uses new offsets and a margin, and fails
without a merge. So changed, it gave 231 B and 2.8 µs, and **852 B and 4.1 µs** with the merge, in one run at `--scale 0.2` (51 GiB). It was not repeated at full size.

## The limits

| A merge is due at | Why |
|---|---|
| An eighth of the live blocks, or half of the garbage allowance | The overwritten blocks count as live until then, so the estimate of the garbage may be wrong by that much |
| A 64th when idle or detached | Nothing else would free them. It keeps the space at rest within 1.6% |
| 4 million blocks | 76 MB and 0.4 s of a load, beside up to 3 million replayed entries |
| 2,000 blocks for each paid IOPS | After the loss of a rack the backend is saturated, and a load has only the paid rate. 44 MB would take 5 s at 500 IOPS; this takes 1.3 s (both calculated) |
| 128 leaves, plus one for 64 blocks | Such a merge costs less than 1.3 MB plus 150 B a block, so sequential writes and small volumes keep exact counts |

I expected runs to cost copies, since collection sees overwrites later, and calculated a best limit of an eighth of the allowance. That was wrong.
Only the ranking of victims is stale: a round looks each block up in the runs, and drops the dead ones. `StripeCostTest` with 4 GiB
(`TWINBLK_BLOCK_COUNT=1048576`), changed to an allowance of 15% and a checkpoint after each 1,024th of the volume, gives these device bytes for a write. The space was the same in all.

| Limit, as a part of the allowance | No runs | 1/16 | 1/8 | 1/4 | 1/2 | 1 |
|---|---|---|---|---|---|---|
| Uniform | 76,491 | 67,735 | 65,918 | 62,538 | 60,444 | |
| Skewed | 62,448 | | 49,038 | | 39,711 | 36,214 |

Unchanged, with `TWINBLK_WARMUP_COUNT=2`, it is a busy volume. These are its device bytes for a write, its highest raw bytes for a live byte, and the test's CPU time:

| | 98acf307 | Sorted arrays alone | And runs |
|---|---|---|---|
| Uniform | 15,365; 2.074; 11.8 s | 15,365; 2.074; 11.7 s | 14,689; 2.074; 9.0 s |
| Skewed | 12,516; 2.075; 10.1 s | 12,516; 2.075; 10.5 s | 11,255; 2.074; 5.6 s |
| Uniform, allowance 100% | 9,427; 2.763; 7.3 s | 9,427; 2.763; 8.1 s | 8,854; 2.764; 5.8 s |

## The overlay's structure

A B-tree entry took 34 bytes. Sorted arrays of up to 128 entries take 19, so a host's 256 MiB hold 14 million changes
instead of 8. Replaying 3 million entries takes 0.49 s instead of 0.66. I expected a gain on the write path too, and there is none (the table above):
both structures wait for about three cache misses.

## What got worse

- `used_bytes` and the snapshots' bytes lag: by up to 1.6% of a large volume at rest, where they were exact.
- A lost run page counts as a lost checkpoint, where a lost leaf costs only its blocks. Treating its blocks as lost would make that permanent
  at the next merge, although a drive may return. This adds at most 8 stripes, plus one for each 370,000 changes, to those whose loss refuses the volume; a busy volume
  already had up to 3,000. A holder replaces a lost stripe at its next checkpoint, and a lost page within eight. A salvage reads the summaries of the checkpoint's stripes.
- A new holder reads the runs before its first read: up to 0.4 s, or 1.3 s on a saturated backend. Writes do not wait for that.
- A nearly full cluster merges at every checkpoint, as before, since it needs each dead page.

## What remains

A checkpoint still writes the list of all live stripes, 22 bytes each, and visits them twice. That is 2 MB and 30 ms for 256 GiB, and most of the cost at five writes a second.

## Verification

Commits, fences and the rule of deletion are unchanged: run pages are map pages, in stripes that the checkpoint lists. So no new model was checked.
The two model tests force runs in three quarters of their seeds, and passed 4,000 new seeds each. The cluster's random scenarios force them in a third, and passed 2,150 new seeds.
On real processes, twelve rounds of scattered writes and discards with a detach after each, a snapshot and its clone read back right, and `volume check` passed.

| Mutation | Fails in `MapRunsTest` | Model tests |
|---|---|---|
| B6: collection ignores the runs | `CollectionDoesNotRelocateABlockThatARunReplaces` | Fail |
| B7: the live list omits the runs' stripes | It aborts | Fail |
| A checkpoint keeps only its own run | `RunsSurviveAReleaseTheSweepAndANewHolder` | Fail |
| A discard is not deferred | The same | Fail |
| A replaced entry stays in its bitmap | The same | Fail |
| The checker ignores the runs | The same | Fail |
| A snapshot's deletion does not merge | `SnapshotsAndTheirDifferenceIncludeTheRunsUntilADeletionMergesThem` | Fail |
| B5: a load skips a lost run page | `B5LostRunPageRefusesTheVolumeUntilItReturns` | Pass |
| B8: a full cluster does not merge | `B8NearlyFullClusterMergesTheRunsWithoutAnotherCommit` | Fail |
| Memory pressure does not merge | `RunsAreMergedWhenTheirMemoryIsNeeded` | Fail |
| A run follows deferred entries | It aborts | Pass |
| Runs before the upgrade is finalized | `NoRunIsWrittenBeforeTheUpgradeIsFinalized` | Pass |

A review found two faults of the first version. Any closed group in the cluster made every volume merge. And a holder kept a destroyed stripe of its
runs for up to eight checkpoints, so a volume that had survived the loss would have been refused at its next attach.
An independent tester (a model) found a third by reading: a merge limited its slices only by the new changes, so a large file in the runs of one leaf
was merged without yielding, in quadratic time.

The first limit for a cheap merge followed the stripe size, so the simulations' small stripes gave every test runs. One that needs a
parent's leaves to be replaced within a second then no longer saw that. A constant is also the better rule.
