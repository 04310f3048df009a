# A shard's work other than small writes

A small write waits for whatever piece of work its shard is running, and for more of them the busier
the shard is. The goal was no piece above about 5 µs, and half the CPU time for reads, the read cache
and destage. The common pieces are now about that short. The background CPU time fell by a third, and
that of reads hardly at all.

## Method

A temporary tracer timed each coroutine resumption by function, beside `perf`. The load was a third
of the full host on one shard, with all 30 volumes, over vhost-user on tmpfs, with 35% read misses.
The machine was a 32-core EPYC with a load average of 30 to 45 from other work, so all times are
inflated, differences below about 15% are noise, and no latency was judged.

Two alternating pairs of runs, at f268430 and after all changes. The first run at f268430 fell behind
the offered load and is omitted. Other changes landed in between, among them pooled buffers, which
share the gain in marking.

| Work | Before: % of a core | p50 / p90 of a piece, µs | After: % of a core | p50 / p90 |
|---|---|---|---|---|
| Cache updates after destage | 5.6 | 10.3 / 17.3 | 3.1, 3.2 | 5.3 / 10.3 |
| Fills | 1.6 | 2.3 / 7.4 | 0.7, 0.9 | 3.0 / 5.5 |
| Writing queued cache blocks | 0.3 | 0.8 / 6.1 | 0.6, 0.8 | 4.3 / 8.9 |
| Starting a round and marking it destaged | 1.6 | 8.0 / 15.4 | 0.9, 1.1 | 4.7 / 12.8 |
| Planning a round | 0.7 | 7.9 / 13.2 | 0.4, 0.4 | 6.9 / 10.2 |
| Sum | 9.7 | | 5.8, 6.4 | |
| Reads of all sizes, by `perf` | 3.8 | | 3.4, 3.4 | |
| All of these components, by `perf` | 15.1 | | 12.8, 13.6 | |

In the quietest run after the changes, the sum was 3.9.

## Each change

These are single runs of successive builds.

| Change | Own gain |
|---|---|
| An idle device gets a slice of the source buffer, without a copy or a B-tree entry. Sets and data are prefetched two extents ahead | Updates 4.7% to 2.8%, fills 1.8% to 0.7%. The two parts were not separated |
| Hits above 16 KiB are copied in slices of 8 blocks and verified in slices of 16 | The p90 of a large read's piece went from 11 to 21 µs to 9 to 11. It no longer grows with the size |
| A small hit allocates no coroutine frame, where it had five in these layers | Within the noise: cache misses dominate a read |
| Prefetching reference counts in planning and marking | Planning 7.0 to 6.4 µs a slice, which is within the noise |
| The queue of cache blocks is written in slices | The p90 of a piece from 24 to 33 µs to 4 to 9 |
| One-block dirty records in a direct-mapped table in front of the B-tree | `DirtyIndex` from 182 to 149 samples in 16,000, and its part of a commit from 85 to 51, about 0.2 µs for each write |
| The index keeps the sums at its three boundaries, and a commit checks only a cached limit | `Destager::handle_commit` takes 3 samples in 16,000. The sums alone took 0.18% |
| The hole cache and clones walk a round in slices, and trimming starts in its own | Not measurable with this load, which has neither holes nor clones |

## Roofline

What remains of an update is mostly the copy of a cold block. In a separate loop:

| Non-temporal copy of 4 KiB | ns |
|---|---|
| Cold source, 128-bit stores | 1,280 |
| The first 512 bytes prefetched (kept) | 1,060 to 1,110 |
| All of it prefetched at once | 1,300 |
| The destination's page prefetched too | 1,130 |
| 256-bit stores | 890 |
| The same, with one fence for four blocks | 620 |
| Source in the processor's cache, 128-bit stores | 520 |

A full host updates and fills about 75,000 blocks a second, so the copies alone take 5 to 8% of a core.

## Not adopted

- **Steps of 8 blocks.** A device in memory defers a write above 16 KiB, which would occupy both
  writers and send the following blocks through the copying queue.
- **Indexing dirty records later, in the background.** Three requests in ten are reads, which would
  have to search the records that are not indexed yet.
- **A background task for each slice of a large read.** A deep queue of large reads would leave
  destage one turn in hundreds.

## What remains

- A saturated loop runs background slices back to back, without the small device tasks between them.
  Both cache writers then stay occupied, and blocks take the copying queue. That is the row that grew.
- Each volume's inspection of its copies takes 40 and 15 µs once a second, in cold code.
- Lease renewals fall on one instant, so that idle volumes share a packet. They take 2 µs for each copy.
- A shard's metadata poll takes 130 to 170 µs a second, and request sampling 40 to 90 µs four times a
  second, with 30 owned and 30 mirrored volumes.
- Evicting half of a full hole cache is one piece.

## The running cache against the trace benchmark

One run of real processes on the ARC trace P6 had missed 0.487, against a prediction below 0.39. P6
was not available, so P3 was replayed over NBD at depth 1, with the same 64 MiB device.

| | Miss ratio |
|---|---|
| Textbook ARC, 48 MiB | 0.569 |
| The trace benchmark | 0.494 |
| Real processes, directly after the data was written | 0.522, 0.524 |
| 65 s later | 0.521 |
| 100 s later | 0.501 |
| Directly, with a dirty fraction of 0.04 | 0.502 |

So the policy is the same, within 0.8 points. Writing the data makes the log grow at the cache's
expense, and the space returns only at the third 30 s timer: the first still sees the peak, the second
lowers the log's limit, and the third finds the space free. A faster writer grows the log further,
which probably explains P6. [device-path.md](device-path.md) reproduces a gap of that size, and shortens the delay.
