# The write path: short for small requests, and out of their way for the rest

## Problem

On the Zen 3 benchmark machines the full host's 4 KiB write took 156 to 196 / 1,155 to 1,516 µs (p50 / p99), on 5.2 to
5.4 cores. [shard-scheduling.md](shard-scheduling.md) blamed kernel TCP. A model that does only the physical work, over the
same sockets, gave 32 to 40 / 149 to 189 with that thread layout in the same runs, so the blame was misplaced. The model
with three shards, one back thread and 3 µs of software gave 47 to 64 / 226 to 290. To go below 200 on four cores
it also had to move large transfers off the shards.

Three things made the tail, and only the first was the length of the path:

1. A write made 38 allocations, and on these machines each cold cache line costs up to 300 ns.
2. A large write entered as 32 KiB records on the small connection. Each cost about 40 µs on both hosts, at the
   priority of a small one, and later small writes of its volume waited for it (I2).
3. After 1 ms without an idle iteration, background work got 1.5 times the requests' time at once. A shard that
   requests kept 45% busy was then over 100% busy, so the mode sustained itself until the backlog was gone.

## Design

| Choice | Alternatives |
|---|---|
| **One thread keeps all of a shard's state, with strict priorities** | Front threads with their own replication engine would need every fence, seal and budget to cross threads. The model gains 40 to 100 µs from it, but only if the back thread has room for large transfers, and ours was 66 to 80% busy with destage alone. Not built |
| **An append is a binary frame on the RPC connection**, in a `Call` that its record stores | A protocol of its own with cumulative acknowledgements would repeat reconnection, probing, capabilities and limits. Frames of one iteration already share a TLS record and a system call, and an iteration usually has one |
| **A large record's data is staged in the mirror's memory**; a small frame then gives it its sequence | Staging it on both devices needs a second sync, space accounting and recovery of what was never committed. In memory it is only a hint: if it is gone, the record is sent again with its data. The log format and recovery are unchanged. The price is that the volume's small writes still wait for the device write, about 30 µs on tmpfs |
| **After 20 ms the record follows its data on the bulk connection** | A timeout that sends the data again would add load in an overload. No timeout would hide a silent mirror from the stall detection |
| **Per-thread free lists** for coroutine frames and small buffers | jemalloc's `free` looks up the size in a radix tree, and was 5% of a shard |
| **Background work's share grows from zero** with the busy period, and large requests' turn with their backlog | Strict priority alone lets small requests, served one at a time, use up a core that would suffice for batches |

## Software for one 4 KiB write on both copies

`write_path_benchmark`, without the kernel, TLS and devices. Valgrind counts each byte of a zeroed header page as an
instruction, so those 8,340 are subtracted. Checksums are 2,000 of the first row and 3,300 of the others.

| Version | Instructions | Heap allocations | CPU time on a busy Zen 5 |
|---|---|---|---|
| 5fc7dd3 | 33,100 | 38.4 | 6.7 µs |
| With the binary append and the pools (13c6a0e) | 19,500 | 8.7 | 2.1 µs |
| With the [log's short path](short-log-path.md) | 15,900 | 0.09 | 1.7 to 2.8 µs |

## Latency of each step

Zen 3, tmpfs, vhost-user, three shards and a back thread unless stated, three runs of 5 to 8 s in each row. Rows of
one group alternated on one machine, and groups ran on different machines. The first group combines several changes,
whose own gains are known only as instructions and CPU time: here, and in [tls-record-layer.md](tls-record-layer.md),
[background-work.md](background-work.md) and [destage-for-the-host.md](destage-for-the-host.md). The generator's own
lag also fell, from a p99 of about 60 µs to 20.

| Group | Version | p50 | p99 |
|---|---|---|---|
| 0 | 5fc7dd3, four shards | 156, 163, 196 | 1,155, 1,196, 1,516 |
| 0 | With XXH3 checksums | 177, 178, 185 | 1,262, 1,303, 1,417 |
| 1 | Priorities, short path, staging, back thread, TLS records (e6ae657) | 79, 82, 136 | 307, 30,278, 738,198 |
| 1 | The same with four shards, on five cores | 61, 72, 78 | 238, 256, 414 |
| 2 | Large requests before destage; slices of 16 KiB | 62, 77, 77 | 297, 627, 4,850 |
| 2 | Slices of 32 KiB (kept) | 64, 70, 94 | 285, 297, 436 |
| 2 | And a growing turn for a backlog (kept) | 57, 67, 68 | 254, 266, 582 |
| 3 | With forwarding and the short log path; a large record is stored in slices of 32 KiB | 82, 87, 95 | 432, 1,229, 346,030 |
| 3 | It is stored in one piece (kept) | 87, 93, 93 | 389, 590, 680 |
| 3 | Slices, and small writes ignore overlaps (incorrect; a bound) | 75, 75, 90 | 489, 9,175, 24,379 |
| 3 | One piece, and they ignore overlaps | 75, 79, 93 | 416, 479, 811 |
| 4 | One piece; what a slice makes ready runs before the next; destage has every fifth slice | 59, 69, 80 | 221, 260, 274 |
| 4 | Every second slice, and no growing turn | 62, 67, 83 | 221, 245, 279 |
| 4 | Volumes with a backlog never forward | 74, 76, 78 | 262, 264, 283 |

Without the growing turn, large writes had a p99 of 3.8 to 6.1 ms against 2.6 to 3.3. Destage now has every third
slice. [performance.md](../../docs/reference/performance.md) has the result. The baseline (2b07789) was not run again: its p99 over
NBD was 2,720 µs or more.

In group 2 a shard was 25 to 42% idle. It spent about 40% on small requests, 12% on polls with their receives, and 11%
on background slices. A profile on Zen 5 gave a fifth of the core to `sendmsg`, in which loopback also does the
receiver's work. What is left above 200 µs is the queueing of three passes through a loop that is 50% busy with
small requests alone. Two things were not tried: large transfers on a second back thread, and large records stored on
the device before they take their sequence. The format allows the latter, since a header page can be written after its data.

Beside the final runs, the model with three shards, a back thread and 3 µs gave 42 to 48 / 118 to 146. A fourth shard
lowered our p50 to 60 but not the p99 (237), so the shards' load alone does not explain the tail.
[order-of-work.md](order-of-work.md) does.

## Wrong guesses

- **"The tails of 10 to 700 ms are starved background work."** Counters for each cause of a delayed admission showed
  the busiest volume's dirty budget 80 to 96% full from the prefill, for the first seconds. A paced volume counts as
  above its paid rate and gets a window of 64 KiB, so its small writes queue behind its large ones. A volume has one
  destage round in flight, whose steps are serial, so that backlog drains slowly. This margin is still thin.
- **"Small writes that overlap a large one make the p99."** They are 0.2% of the busiest volume's, and ignoring the
  overlap gained nothing beyond the noise. Splitting a large record around them was not built.
- **"Shorter slices are better."** With 16 KiB, background work took 11.5% of the core in its slices against 8.6%, and
  its backlog reached the small writes through admission.
- **"A long `sched_yield` means that another thread needs the core."** It is often the hypervisor, so the loop now also
  asks whether it was preempted. That change's gain was not isolated.

The streaming thread remains. It serves only long runs of the largest records, and one shard cannot encrypt and send
1 GB/s on Zen 3. Large records' checksums are still computed in slices, now always.
