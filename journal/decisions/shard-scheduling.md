# What a shard runs first

The full-host p99 of a 4 KiB write was 3 to 5 ms on tmpfs, against a target of 200 µs, and its cause was
unknown (`host-threads.md`). Latencies below are p50 / p99 in µs, for two hosts of four shards.

**Its conclusion that kernel TCP forbids the goal was wrong.** A model with the same sockets reaches 118 to 168 µs,
and [write-path.md](write-path.md) replaces the interleaving and the shares described here.

## Finding the cause

Two temporary probes answered what a flat profile could not: a histogram of the event loop's iterations
by duration, and the time of each coroutine resumption and task by function.

- **Iterations fed on themselves.** Bulk transfers, cache updates and destage each took time in proportion
  to the last iteration, so that none could starve. One long iteration made the next one longer.
- **A small write waited for large ones.** I2 commits a volume's records in order. A 256 KiB record takes
  about 20 slices from the guest to the mirror's device, with an iteration between any two, and the
  busiest volume sends 336 large writes a second.
- **The rest is the kernel's TCP.** The coroutines and the RPC layer, which were the suspects, are under
  a tenth of the work.

## Roofline

Percent of one core on one host, by entry point. The same 32-core virtual machine ran at very different
speeds within ten minutes, depending on the physical machine's other tenants.

| Work per second | NBD, slow phase | vhost-user, slow phase | vhost-user, fast phase |
|---|---|---|---|
| Sending: TLS and 50,000 to 70,000 TCP calls, and NBD replies | 87 | 80 | 45 |
| Receiving: TCP and TLS, and NBD requests | 62 | 35 | 16 |
| Appending 67,000 records to the log | 20 | 21 | 13 |
| Read cache updates and fills | 15 | 14 | 8 |
| Everything else that was timed | 67 | 43 without the rings | about 25 without the rings |
| 4 KiB write | 147 / 7,143, with 5% of the time stolen | 72 / 1,155 | 32 / 172 |

A write needs two sends and two receives, and a send costs 6 to 13 µs, half of it the receiving side's
softirq on loopback. Nothing in that path exceeds 6% of it. In the slow phase a cache miss took 317 ns with
huge pages and 608 ns without. So the sockets alone need 0.6 to 1.5 cores, the backend threads 0.6 to 1.0,
and four shards are 35 to 70% busy. At 70%, a write's three passes through a loop cannot take 200 µs at p99.
Only fewer system calls would change that: RDMA or a user-space TCP stack, neither of which these
machines can test.

## Changes

Together, the first six and the slabs below took NBD from 442 to 512 / 3,588 to 270,533 (b795f74) to 246 to 311 / 1,393 to
1,647 (94799b4), in three alternating runs. For each one's own gain, a temporary switch removed it from
the final code. That ran over vhost-user, six times each in rotation, for 3 s with a 1 GiB working set,
on another machine that stayed in the slow phase. The figures are medians.

| Without | p50 | p99 | Verdict |
|---|---|---|---|
| Nothing (12 runs) | 134 | 960 | From 647 to 1,819, and 289,407 in a new cluster's first run |
| Large writes fed as 32 KiB records, one per iteration, which small writes pass | 126 | 1,510 | The only gain beyond the noise |
| Pinning shards to CPUs | 127 | 1,010 | None on an idle machine. The kernel there packs threads onto few CPUs, and beside other work unpinned shards waited for one 30% of the time |
| Committing a batch before the next poll | 133 | 1,020 | Within the noise |
| Background slices only in idle iterations | 139 | 910 | None. It replaces three separate rules against starvation, and bounds an iteration with any number of volumes |
| Non-temporal stores to a tmpfs device | 143 | 1,000 | Within the noise. Copies fell from 10.5% to 7.6% of the profile |
| Prefaulting that mapping | 137 | 990 | Within the noise. It removes 1,800 to 13,000 faults a second from each shard |
| 16 KiB bulk slices while a shard has small writes | 153 | 930 | None here. It is meant for a heavy neighbour (`host-isolation.md`) |
| Huge pages for the heap | 131 | 1,070 | Within the noise. A command starts 9 ms later |

Larger slabs for 4 KiB buffers and a thread cache for large ones took jemalloc from 7.0% to 4.4% of the
profile; their latency was not isolated.

## Huge pages

Commit 7832b9f forced huge pages for the heap, on the strength of the cache miss times above, and most
figures here have them. A heavy writer then showed their cost on the long-running machine, whose
hypervisor reclaims free memory: touching a new huge page takes 8 ms there, and the heap grows by 128 MiB
when such a writer starts. Its neighbours' p99 was 7.1 to 8.2 ms in two runs, and 0.43 to 0.48 ms in a
run between them without huge pages. Freshly started machines did not show it.

They are now left to the machine's setting. That costs bulk writes to a disk their contiguous buffers
(`bulk-throughput.md`), and perhaps some of the full-host p99: 190 to 352 with them and 227 to 852
without, in runs that did not alternate. Touching the heap once at start-up and never purging it should
give both, and was built later ([device-path.md](device-path.md)).

## Against the baseline

Three alternating runs over NBD, with huge pages: 442 to 647 / 2,720, 3,047 and 666,894 at `baseline`, and
281 to 377 / 1,835 to 2,228 at 598f749. Migration, images, capabilities and metrics did not change a
depth-1 write measurably (38 to 41 at 7832b9f, 40 to 42 at 2cb50a9), nor the full host beyond the noise
(132 to 181 / 1,036 to 1,253, and 143 to 164 / 1,130 to 1,409).

## Not adopted

One run each, in the fast phase.

| Large writes | 4 KiB writes | All writes, p99 |
|---|---|---|
| 32 KiB records, one per iteration (kept) | 44 / 257 | 412 |
| 32 KiB records, only in idle iterations | 60 / 303 | 569 |
| 16 KiB records, only in idle iterations | 48 / 251 | 569 |

- **A window on a large write's records** would shorten the mirror's queue too, but 64 KiB per 2 ms round
  trip is below a paid rate.
- **A replication protocol without per-record RPCs.** It could save at most the 8% that those take, and at
  this rate an iteration has one record, so batching saves nothing.

## Wrong guesses

- **"3 ms is the scheduler's time slice, so pinning is the fix."** It may explain the runs beside a build,
  but none of the idle machine's tail.
- **"Twenty allocations per write are the cost."** See the roofline.
- **"A quiet virtual machine is a stable one."** With no stolen time, the same binary gave a p50 of 32 µs on
  one machine and 130 µs on another. Compare only alternating runs.
