# Writing the read cache in runs

## Problem

At 60,000 paid IOPS a host's read cache issued 41,000 of its 102,000 device operations a second, for
about 49,000 blocks. An operation costs its shard 4 µs. Four fifths of the blocks are destage's updates.
Three things divided them:

- An update went in aligned steps of four blocks, and each step was submitted at once.
- A line's blocks lay in the ways that their separate fills had found.
- A completed write submitted the next one ahead of requests, so a destage round made the shard busy
  for its whole length.

The plan was to append all blocks in runs of 128 KiB, with an address in each index entry. **It was
modelled and lost.** The index, its saved format and the replacement policy are unchanged.

## Options

From `cache_trace_benchmark`, for each block read. The trace is the Full host of
`bench/cache_traces.py` with 400,000 blocks and 5,000,000 requests, and the cache has 40% of them. The
first row already has one step for each line.

| Layout | Misses | Written blocks | Write operations | Read operations |
|---|---|---|---|---|
| In place, as before | .233 | 1.53 | 1.04 | .32 |
| **In place, gathered within the set (chosen)** | .232 | 1.51 | .70 | .24 |
| Appended, 5% spare space (commit ccede989) | .240 | 9.49 | .59 | |
| Appended, 10% | .248 | 5.68 | .35 | |
| Appended, 25% | .273 | 2.79 | .17 | |
| Appended, 50% | .322 | 1.63 | .10 | |

The appended rows keep the policy, and clean the segment with the fewest live blocks, with one read
and one write. The model has one open segment; separating hot and cold blocks would lower the copies,
and was not tried. An update leaves a dead block behind, and with Zipf traffic blocks die at all ages,
so segments stay mostly live. With 25% spare space the cache would save 1.5 µs of a request's 50 against
the chosen layout, before the cost of cleaning. But it would miss 18% more, write 3.9 bytes to the device for a
guest byte instead of 3.3, and take 0.27% of the device for its index instead of 0.2%.

## Gathering

A block that is about to be written can change its way for free. `gather_entries` looks for adjacent
ways that are free, hold the same write, or hold entries that the policy would evict soon. The ways
that it leaves go to later fills, so the number of evictions stays the same. A popular extent stays
contiguous afterwards, also for its reads.

These rows are from a prototype, on half of that trace, as misses / written blocks / write operations.

| Variant | Full host 40% | P3 40% | CloudPhysics 40% |
|---|---|---|---|
| None; one operation for each line would give .59 | .270 / 1.41 / .94 | .224 / .26 / .18 | .231 / .90 / .26 |
| Fills and updates | .272 / 1.53 / .66 | .231 / .27 / .14 | .235 / 1.00 / .19 |
| That, and the ways that a move leaves do not count as unused space | .271 / 1.42 / .60 | .232 / .27 / .14 | .239 / .90 / .18 |
| That, and streams move too | | .233 / .27 / .13 | .261 / .93 / .14 |
| Row 3, and a single written block is never admitted | .274 / 1.37 / .54 | | .239 / .90 / .18 |
| Row 3, but only updates evict | .270 / 1.42 / .64 | .225 / .27 / .18 | .235 / .90 / .20 |

- The first version wrote 9% more blocks: a set with a free way admitted every written block.
- Fills are not gathered, because P3 lost 0.7 points. A trace without writes is therefore unchanged.
- Without any eviction, the operations fall only from 1.03 to .92.
- The final version also protects the writer's own reservation, and evicts nothing in a set with a
  scan. Otherwise a neighbour or a scan could fill the ways that a move leaves, again and again.

On the traces of `bench/cache_traces.py` the final miss ratios are within 0.15 points of the earlier ones.

## The queue

`SlotStore` kept one B-tree entry for each block, and copied every block of a large buffer that had to
wait. It now queues runs that share their source, and counts the memory that they retain. Its writers
submit in background slices until 8 MiB wait.

A step of a fill or an update grew from 4 blocks to 16, because it no longer copies or submits anything. So
`DestageRoundAndLongFillAreDividedIntoShortSteps` requires 64 steps for 1,024 blocks instead of 128, which now
fails. In two alternating runs of `cache_cpu_benchmark` on a busy machine, the median slice of a round of
resident blocks took 9.7 and 6.7 µs, against 5.9 and 5.3 before, and that of other blocks 8.5 and 6.2 against 8.7 and 9.8.

The simulated host that is saturated by reads (`HostCpuWithReads`) lost goodput: 0.906 of its peak against 0.916, and
0.901 together with the back thread's changes, where the target is 0.9. The simulator charges for every event. The first
guess was the writers' yields, but without any it was 0.903. Steps had also become cheaper in the limiter's estimate, which omitted
the queueing of a run. With that charged, and an idle writer's first submission in the caller's slice, it is 0.906 together.
**So up to one point remains lost there.** The measurements of real processes and of slices precede this change.

The first version merged only runs that were consecutive in the queue. Two read-ahead windows that
complete out of order then took twice the operations, the queue reached its limit, and read-ahead stopped:
`SequentialStreamIsReadAhead` had 430 backend reads instead of 248, on 14 of 24 seeds. The first guess, that
replaced runs stayed in the queue for too long, changed nothing. A write now takes any adjacent run that
passes no overlapping one.

## What remains

[shard-cpu-time.md](shard-cpu-time.md) has the figures of real processes. The cache still writes about 0.6 bytes for a
guest byte, and the log's header pages 0.7, so **the target of 2.6 bytes is missed**. Of the remaining operations, 0.59 of 0.64 are one for each written
extent, and most extents are one block. Each way to write fewer that was measured loses hits
([read-cache-writes.md](read-cache-writes.md)). Headers of 512 bytes would reach about 2.7, and need a new log format and
device writes below 4 KiB.
