# The cache device's path: workers, huge pages, and what queues on a disk

Latencies are 4 KiB writes of the full host in µs, as p50 / p99, on an idle Zen 3 machine over vhost-user, with a
1.5 GiB cache, a 2 GiB working set and 4 s unless stated. CPU times are from a Zen 5 machine with a load average of
70 to 100, always of variants that ran at the same time or alternated. "Switched" columns come from a temporary build
that changed the variant every 250 ms and binned the latencies; compare them only within the column.

## A pinned host collapsed through io_uring

It completed 29,000 of 60,000 I/Os a second. io_uring's workers were confined to the CPUs for "all other threads", which
with one CPU for each polling thread is the back thread's. On tmpfs they need 0.8 cores. A real device needs them too when
it cannot submit without blocking. They now get a CPU for each shard: spare listed CPUs, else the process's other
CPUs, else all of them. With that the host holds its rate (414 / 3,326, switched with variants that made no difference).

| Medium, switched with the variants below | 4 KiB write | Cores | Who copies |
|---|---|---|---|
| The mapping | 72 / 232 | 4.0 | The shard, in about 1 µs |
| A loop device over tmpfs | 365 / 2,687 | 4.0 and the device's thread | One kernel thread for the host, in order of arrival |
| tmpfs through io_uring | 414 / 3,326 | 4.8 | One worker for each shard's writes, in order, and in turns at the inode lock |

No RAM disk or null device is in this kernel. On the loop device no io_uring worker runs, as on NVMe, and the host issues 58,500
writes and 7,400 reads a second, with 960 MB. What separates it from the mapping is that these pass through one FIFO thread,
so a small write waits for large ones and for cache writes, and that each costs the shard a system call and a wakeup, where the
mapping costs a copy. The two were not separated. NVMe serves its queues in parallel, so neither figure predicts it.

## Huge pages

The earlier finding was that they help, but that a growing heap stalls for 8 ms on each new one
([shard-scheduling.md](shard-scheduling.md)). Both uses below touch them before the host serves.

| ns for a block at a random offset of a 2 GiB mapping | 4 KiB pages | Huge pages |
|---|---|---|
| Store with a fence | 483, 519 | 242, 259 |
| Store without one, as the read cache's now are | 476, 481 | 165, 167 |
| Load | 938, 1,007 | 662, 672 |
| The log's next 8 KiB | 501, 543 | 342, 345 |
| Unmapping all of it, as a killed host does before its sockets close | 220 ms | 0.9 ms |

`MADV_COLLAPSE` provides them whatever tmpfs's `huge` option is. Converting a written file copies it, and took 8.7 s
for those 2 GiB under a hypervisor that reclaims free memory, so a new file is collapsed while it has one page in each 2 MiB.

Each shard and back thread also has a jemalloc arena whose first part is populated and never purged. A fixed reserve
needs no thread that prefaults ahead, and what exceeds it behaves as before. It includes room for the read cache's index,
which on a real device would otherwise displace the buffers. The price is that this memory is resident from the start.

| Cores for each 12,000 I/Os a second, one shard without polling, two runs | Shard | Back thread |
|---|---|---|
| Before | 0.342, 0.386 | 0.147, 0.146 |
| The mapping in huge pages, and the read cache's stores without a fence or a transfer object | 0.334, 0.360 | 0.139, 0.146 |
| And the heap (first run: all of it, by `thp:always`) | 0.303, 0.339 | 0.135, 0.122 |

The headline's latency was not isolated: one run gave 72 / 232, inside the earlier range.

The read cache's index was the suspect on the shard, and is not: lookups, ghosts and policy together are under 3% of its
samples, against 12% for all copies. Its slices were already 5 µs, and keep their number of blocks.

## One submission

Median ns in `io_uring_enter` for a write to a loop device, from cold memory, in two runs. The 8 KiB column includes waking
the device's thread.

| Each row adds to the one above | 8 KiB | 144 KiB |
|---|---|---|
| 4 KiB pages, `writev` | 8,142; 15,033 | 13,601; 19,269 |
| Huge pages (kept) | 7,911; 13,330 | 6,179; 5,458 |
| `write` for a single buffer (kept) | 7,131; 13,260 | 5,839; 4,907 |
| A registered file | 7,030; 13,410 | 5,809; 4,837 |
| A registered buffer | 6,230; 12,469 | 4,456; 3,876 |

A registered file gains nothing. A registered buffer gains about 1 µs, but a commit has several buffers, which before Linux
6.15 must first be gathered, and that lost (below). It would also lock memory that a local cluster's rings need.

A block that waits in the read cache's queue now keeps its own buffer if that is small, instead of a copy. That saves about
one cold copy for each, and was not measured by itself.

## What queues on a disk

| Variant, switched | Disk, 14 s | Disk, no heap reserve | Loop device | tmpfs with workers |
|---|---|---|---|---|
| Unchanged (kept) | 2,114 / 7,045 | 1,491 / 3,621 | 358 / 2,130 | 397 / 3,113 |
| Writes gathered into one huge page, as in commit 495646c | 1,851 / 5,898 | 1,442 / 3,424 | 410 / 3,277 | 461 / 3,867 |
| One small commit in flight | 1,917 / 6,062 | | 354 / 1,794 | 403 / 2,933 |
| One bulk commit in flight | 2,064 / 7,012 | | | |
| One stream for all sizes (with workers: and one commit) | 2,032 / 5,439 | | | 397 / 3,457 |
| One cache write in flight for each shard | 1,794 / 7,209 | | | |
| Eight | | | 348 / 2,982 | |
| None (diagnostic) | 1,245 / 6,062 | | | |
| Gathered, one stream, one commit and one cache write | 1,368 / 4,358 | | | |
| No sync (diagnostic) | 725 / 2,490 | | | |

The first column is high throughout, because the other variants wrote the backlog of the diagnostic ones, or because it was
the machine's first run.

The disk takes 54,000 writes, 6,400 reads, 900 MB and 5,000 flushes a second. It has one queue, and its flushes follow each
other without a pause, 200 µs apart. A guest's write waits for a free commit, its data, the flush in progress and its own
flush, on the slower of two copies. No single variant removes that. The combination gains a third, but gathering loses on
the faster devices, one commit in flight lost at lower loads ([commit-pipeline.md](commit-pipeline.md)), and fewer cache
writes become misses. Since reads and writes have the same popularity here, no policy can tell which updates are in vain.

fio with a sync for each of the same writes saturated the disk: it reached 518 of 630 MB/s, at 8,978 / 26,870. That
makes it a weak reference, so the scenario also merges eight writes, which has not run on an idle machine.

The alternating comparison with 0.1.0 failed, so a regression is not ruled out. That machine's CPUs waited 3 to 101 s in each
run for the hypervisor, depth 1 on its disk took 1,565 / 8,225 instead of about 309 / 485, and no run of 0.1.0 or of the loop
device ended within its timeout. The default build fell behind there:

| Run | I/Os a second, of 60,000 | p99 |
|---|---|---|
| Disk, two runs, at 419 and 447 MB/s | 38,000 and 29,800 | 3.7 and 3.6 s |
| tmpfs through io_uring | 53,700 | 1.8 s |
| The same, with the workers on the host's own four CPUs | 55,200 | 1.3 s |

## The running cache against the trace benchmark

`bench/cache_replay.py`, with a cache of a tenth of the trace's blocks:

| Miss ratio | P3 | OLTP |
|---|---|---|
| Textbook ARC | 0.621 | 0.327 |
| The trace benchmark | 0.543 | 0.124 |
| Real processes, directly after the data was written (*) | 0.675 | |
| 45 s later, before the change (*) | 0.601 | |
| 45 s later, after it (*) | 0.560 | 0.125 |
| The same with the exact size | 0.576 | 0.126 |

(*) The cache was 0.7 MiB larger than the benchmark's.

The third row is the gap that was seen on P6, which was not available: the replay ran while the log still held the space that
writing the data had taken. That lasted up to 90 s. The limit now follows the peak of the last 30 s every 5 s. Keeping
those 30 s protects a writer's next burst from waiting for evictions.

Of the 3.4 points that remain on P3, 0.9 are the set that the index's memory limit costs so small a device, and 0.8 are hits
between two misses, which are fetched with them. Both were reproduced in the benchmark. The rest is probably late read-ahead.
At 40% of the blocks the ratios are 0.223 and 0.232.
