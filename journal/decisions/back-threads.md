# Several back threads

## Problem

A host had one back thread for every four shards, and a volume used that of its shard. Twelve volumes wrote no faster than one, with the
shards a quarter busy. A full host at 60,000 paid IOPS needs 1.4 cores of backend work ([back-thread](back-thread.md)), and no spare core could take any.

## Assignment

| Option | Result |
|---|---|
| One back thread for each shard | Not built. A volume keeps its shard for life, and the count could not follow the cores |
| **The thread with the lowest sum of paid rates, when a lease begins** | Every shard has a ring to every thread, and they share one table under a mutex |
| Move open volumes by their measured load | Not built. A volume's map and commit state belong to one thread, so a move needs a new lease |

The choice is greedy, so the sums differ by at most the largest paid rate until volumes leave. The busiest volume of a full host has a third of its rate.

A clone's reads of its image must count in the clone's pacer. They used to run on the thread of the shard that caches that part of the image, and if
that was another thread, the clone was charged afterwards, with a bounded debt. With volumes on any thread, that would have been the usual case. An image
is now open on every thread, and a read goes to the thread of the volume that pays. That removed the later charge. The cost is that each thread loads each
image's tree and caches its leaves.

## More cores

Four shards, twelve volumes of 20,000 paid IOPS, 8+3 on eleven storage nodes, tmpfs, NBD and loopback. Each thread had its own CPU of a dedicated 32-core machine.
One run each, at commit e2df1d9b. `bench/cliffs.py throughput --cluster-options '--host-back-threads N'` is the successor of that script.

| Back threads | Sequential writes, MB/s | Sequential reads | Cold 4 KiB reads a second | Back threads busy | Shards busy |
|---|---|---|---|---|---|
| 1 | 810 | 1,161 | 62,071 | 95 to 98% | 21 to 39% |
| 4 | 2,350 | 4,001 | 287,439 | 80 to 96% | 65 to 92% |

Volumes share no state, so the rates scale until the shards are busy. The default stops at one thread for two shards, which is the ratio of their work
on a full host. A polling thread takes a whole core from the guests, and each thread has its own connections to every storage node and up to 1 GiB for maps.

## Four cores

`full-host-large --scale 0.25` at 60,000, one run of 8 s each. That version of the scenario had drives so small that the dirty budgets shrank, and stripes were
11% full. So every layout was overloaded, the back thread took 47 µs for a request instead of about 29, and the rows show only **how much a layout gains when the back thread is the limit**.
Commit 0375d15d has the experiment, which ran together with a draft of the garbage allowances.

| Shards + back threads | Served | Shards busy | Back threads busy |
|---|---|---|---|
| **3 + 1** | 26,798 | 41 to 52% | 100% |
| 3 + 2, which may use all four CPUs at nice 19 | 32,404 | 54 to 60% | 83 and 89%, waits for a CPU included |
| 2 + 2 | 33,526 | 75 and 78% | 64 and 75% |
| 3 + 1, and the volumes beyond 41,000 paid IOPS do their backend work on their own shard's loop | 35,819 | 55 to 87% | 75% |

The hypervisor withheld 0.9 cores of the machine from the last row, and 0.5 from the one before.

3 + 1 stays the default on four cores. Two shards would have 42 µs for a request at 60,000, where they take 54 without a backlog, so 2 + 2 can reach that rate only
through the batching of an overload. Threads at nice 19 would starve on a host whose CPUs also run guests. The last row was the most promising, because a shard's own scheduler
lets small writes pass between slices, and no request changes threads.

## Backend work on the shards

That layout was repeated with `full-host` on a dedicated 32-core machine, alternating with 98acf307 three times. Commit bd1705be has it. The volumes beyond 41,000 paid IOPS, or beyond 68,000 at
twice the load, did their backend work on their shards. Latencies are the p50 / p99 of 4 KiB writes, and the runs are in order.

| Layout | 60,000 for 40 s: served | Latency | 120,000 for 10 s: served | Back threads busy; read misses there |
|---|---|---|---|---|
| **3 + 1** | 41,487; 60,064; 56,221 | 12.5 s / 39 s; 127 / 721 µs; 311 µs / 7.8 s | 49,558 to 57,431 in [earlier runs](../measurements/host-time.md) | 1.0 |
| With work on the shards | 60,591; 59,980; 60,025 | 1,065 µs / 9.2 s; 1,180 µs / 0.5 s; 328 µs / 0.6 s | 77,961; 72,437; 75,668 | 0.55 to 0.73; 29 to 31% |
| 3 + 3 on six cores, as a bound | | | 109,599; 117,106; 118,807 | 2.5 to 2.7 cores; 42 to 57% |

The hypervisor withheld 2.2 cores of the machine from the first run of 3 + 1, and at most 0.2 from the others at 60,000.

- **It raises the peak by a third, and does not end the backlog.** The volumes of the fullest shard fall behind instead of those of the back thread, and the median write is several times slower. The busiest
  volume has a third of the load and cannot be divided, so a static assignment leaves one thread saturated.
- **Three shards can nearly serve 120,000,** by the batching of a backlog. The backend work is what does not fit: 2.5 cores where one is left.
- The read misses double when the shards are saturated, and each miss is more work for the back thread.

## Only the excess

I first removed that layout, and then built it again with a rule: a new lease stays on its shard if the back thread's load exceeds a limit by more than that shard already has. So the thread and the shards share the
excess equally. A shard that is busier with guests than the thread takes none, and a clone never stays, because other shards read its image and must reach its pacer.

These are three alternating runs of `full-host --duration 40` at 60,000, on a dedicated machine. Both are 78f145e9, which has the [cheaper backend traffic](backend-traffic.md), and all served the whole load.

| Limit | 4 KiB write, p50 / p99, µs | Worst window | Back thread busy |
|---|---|---|---|
| None | 196 / 1,262; 171 / 1,081; 185 / 1,098 | 0.93 to 0.94 | 0.93 to 0.99 |
| 48,000, which puts a fifth of the paid rate on the shards | 232 / 28,705; 222 / 34,079; 255 / 26,214 | 0.87 to 0.89 | 0.74 to 0.77 |

**A wrong guess:** that a margin for the back thread would help at 60,000. The thread now keeps up by itself, barely, and backend work on a shard that is 90% busy costs a p99 of 30 ms. The cause of that tail was not traced.
So the limit is **64,000**, including 100 for each volume. It changes nothing at 60,000, and above it a tail of milliseconds replaces a backlog of seconds. [Where the time goes](../measurements/host-time.md) has the peak.

The costs are that the rule follows paid rates and not use, so a volume can do its backend work on its shard beside an idle back thread, and that such a shard has its own connections to the storage nodes. The simulator does not run it.
The better design would hand a shard only stateless work, such as encoding and sending a stripe, while the back thread is really saturated.
