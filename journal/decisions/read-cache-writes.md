# The read cache's device writes

## Problem

The targets are 2.8 cache bytes for a guest byte and 1.5 device writes for a guest write, with unchanged hit rates. **Both are missed.** One shard at its third of
60,000 paid IOPS, on the emulated drive with a 1 GiB device and a 2 GiB working set, had 3.47 and 2.75. The read cache issued 13,100 of those writes a second, or 1.2 for each
guest write. In a shorter run, a temporary timer around each step of the event loop gave, in ms of each second: 215 for socket sends, 27 for the cache's fills, updates and writers, and (computed) 46 for the
modelled cost of their device writes. The cache's slices averaged 3 to 4 µs, and passed 30 µs no more often than other steps did.

The guess was that fills of cold blocks dominate. They do only in a small cache. Here an estimated four fifths of the written blocks are destage updates.

## Options

Backend reads / written blocks for each block read, from `cache_trace_benchmark` with seed 1. A size is a share of the blocks read. Each row is one change, unless it says otherwise.

| Option | Full host 1% | Full host 10% | Full host 40% | CloudPhysics 40% | Kept |
|---|---|---|---|---|---|
| Before | .568 / .69 | .425 / .99 | .255 / 1.39 | .553 / .92 | |
| Always admit at the second miss | | .423 / .63 | .256 / 1.27 | .559 / .81 | No: Recency 10% loses 13 points and P3 10% loses 4 |
| The same while the probation queue is at its minimum | | .425 / .74 | .255 / 1.35 | .553 / .92 | No: P3 10% loses 1.6 |
| The same while under 2% of first misses are reused | .568 / .24 | .425 / .87 | .255 / 1.39 | .553 / .92 | **Yes**: no trace loses over 0.1 |
| With 4% | .568 / .20 | .425 / .80 | .255 / 1.39 | .552 / .91 | No: P3 1% loses 1.4 |
| A set that was full admits no written block | | .437 / .84 | .260 / 1.11 | .581 / .83 | No |
| That, and each update uses up one read of the block | | .495 / .68 | .331 / .83 | .587 / .80 | No |
| That, and always invalidate instead of updating | | .528 / .53 | .439 / .44 | .677 / .76 | No |

The first admission rule counted a reuse when the block left the probation queue. Its test showed that it did not recover: second misses enlarge that queue, so nothing left it. It now counts at the hit.

## Adjacent slots

A full cache took 0.8 device operations for each block, because a request's victims are scattered over the set. A fill now continues in the next way if that holds a block with
at most one recorded read. By itself, that changes the device writes for each block read from .73 to .64 on Full host 10%, from 1.07 to 1.00 at 40%, and from .51 to .45 on P3 10%. P3 1% loses 0.9 points and CloudPhysics 40% 0.6.
Doing the same among the blocks of streams cost 7 points on CloudPhysics 10%. The first version could choose a way that the log had taken since the previous block; the cache's tests crashed on it.

## A budget for updates

A volume that had stopped reading kept rewriting its resident blocks for ever. `UpdateBudget` drops them instead. Its rate trades misses for writes almost linearly, because 27% of the
full host's updates are read. The real figures are single runs of the shard above on a busy machine, so only their counts mean anything, and the log's batching also varies with the noise.

| Updates for each block read | Full host 40%, simulated | Misses, bytes and writes at 60,000 | At 90,000, which destage did not sustain |
|---|---|---|---|
| None of this entry's changes | .255 / 1.39 | 32%, 3.47, 2.75 | 35%, 3.18, 2.04 |
| Unlimited, with admission and adjacent slots | .253 / 1.39 | 33%, and 13,500 cache writes a second: no gain | |
| 2 (chosen) | As unlimited | 33%, 3.39, 2.61, on a later commit with encryption: within the noise | Not run |
| 1 (commit 9020a229) | .255 / 1.22 | 39%, 3.06, 1.88 | 42%, 3.12, 1.67 |
| 0.5 (commit 7924eaec) | .329 / .85 | | 49%, 2.92, 1.59 |

A lower rate approaches the targets. But each miss runs on the back thread, which is the host's bottleneck, so the chosen rate only stops volumes that write far more than this mix.
The budget costs CloudPhysics 40% 1.6 points of backend reads, and no misses.

## Not built

[read-cache-runs.md](read-cache-runs.md) later modelled the first option.

| Option | Why not |
|---|---|
| Append fills and updates in large batches | It would remove nearly all of the cache's write operations, an estimated 8% of the shard's busy time. But an entry would need a 27-bit slot number, which takes the index from 0.2% to 0.27% of the device, and freeing segments would copy or drop hot blocks |
| Keep destaged log segments as cache | It is the only way to keep the hits without writing the bytes. It needs the same larger index, and a log that shares its segments. Keeping only the recent ones would help a small benchmark, but hardly a 2 TB cache |

## One timer for all cache reads

Commit 3f205473 replaced three coroutines and a timer for each read with one coroutine. A profile had put them near 0.3 of a hit's 10.7 µs. No gain could be told from the noise, and with it
`GoodputReturnsAfterFaults` missed on three seeds instead of two, for no known reason. It was removed.
