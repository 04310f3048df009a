# Where a full host's time goes

```sh
bench/performance.py full-host-large --duration 60 --profile --summary [--bench-options '--rate-scale 2']
```

Each column is **one run** on a dedicated 32-core virtual machine (AMD EPYC, 128 GiB), over vhost-user, with
the emulated drive, loopback TCP and storage nodes on tmpfs. The host has four cores for all its
threads. [Benchmarks](../../docs/guide/benchmark.md#where-the-time-goes) defines the rows, and
[separate-machines](separate-machines.md) has the runs on many machines.

**The baseline for later comparisons is e0abf6f0:** the product of 38b6b234, with only the setting
`leaf_cache_size` and new counters. 1ff23a8d has the same product and scenario.

## The limit

It is the rate at which the necessary work, without batching, would fill four cores. The counts are
each run's own. The costs are from microbenchmarks on a Zen 4 machine, at 38b6b234.

| Work | µs |
|---|---|
| An own block: XTS, checksum, TLS and its send | 2.4 |
| A mirrored block: its receive, TLS and verification | 0.7 |
| A read block | 1.05 |
| A destaged block: verification, parity, TLS and its send | 2.4 |
| A block that collection copies | 2.6 |
| A message, sent and received: one for each own or mirrored write and each miss | 7.1 |
| A device operation, as the emulated drive charges it: one for each such write and each hit | 4 |
| A guest interrupt | 0.3 |

The limit of the fill is that of the drive or of the own and destaged blocks, whichever is longer.
That of the read-back counts a read block and a received one.

## `full-host-large` at 60,000 paid IOPS

These measured 30 s after the warm-up of 160 s, one after the other. During the baseline's whole run the
machine's CPUs waited 348 s for the hypervisor, against 26 s, though only 0.04 cores in the measured interval.
The floor of a two-copy write was 24 / 43 µs. **120,000 was not run with unlimited drives.**

| | Baseline e0abf6f0 | 180e2933 |
|---|---|---|
| Paid IOPS served of 60,030; the limit | 60,154, with a backlog; 191,000 | 60,028; 185,000 |
| 4 KiB write, p50 / p99 / p99.9 | 2,605 µs / 11.6 s / 11.7 s | 156 / 3,080 / 19,530 µs |
| Read, likewise | 3,408 µs / 11.6 s / 11.7 s | 172 / 3,342 / 7,438 µs |
| Worst window | 0 | 0.93 |
| Fill: half / 90% / all volumes, s; the limit is 8.9 | 40 / 64 / 68 | 23 / 51 / 58 |
| Read-back, likewise; the limit is 2.6 | 26 / 36 / 45 | 35 / 38 / 41 |
| Back thread: computing / network / device / polling / off, % | 64 / 32 / 0 / 3 / 1 | 61 / 36 / 0 / 3 / 1 |
| Shard 0, likewise | 51 / 18 / 15 / 16 / 0 | 45 / 22 / 17 / 17 / 0 |
| Shard 1 | 54 / 17 / 16 / 13 / 0 | 38 / 19 / 16 / 26 / 0 |
| Shard 2 | 50 / 18 / 17 / 14 / 0 | 41 / 23 / 17 / 19 / 0 |
| µs for a request: necessary; shards and back thread without polling | 26; 53 and 20 | 27; 50 and 20 |
| Sockets, on the shards + the back thread | 10.7 + 6.7 | 13.3 + 7.4 |
| Device | 10.1 | 10.3 |
| TLS | 4.7 + 3.2 | 4.1 + 3.8 |
| Log and mirror | 6.8 | 4.9 |
| Stripes and map | 4.6 | 4.0 |
| Checksums | 3.2 + 0.8 | 2.6 + 0.9 |
| Copies | 2.6 + 0.6 | 2.1 + 0.7 |
| RPC | 2.2 + 1.3 | 1.9 + 1.1 |
| Allocation | 1.8 + 1.1 | 1.1 + 1.0 |
| XTS; read cache; vhost-user | 2.1; 2.0; 1.8 | 1.6; 1.8; 1.6 |
| Cache device: writes; reads a second | 64,300; 39,400 | 73,000; 34,200 |
| Its MB/s, written; read | 1,021; 389 | 1,052; 339 |
| Storage nodes: I/Os a second; cores | 88,500; 4.0 | 91,500; 2.9 |
| Median write, mean µs: the owner's shard meanwhile, in the order above | 1,448: 831 / 189 / 256 / 167 / 4 | 155: 73 / 35 / 29 / 31 / 0 |
| Slowest 1%: mean; before it was sent | 11.7 s; 11.6 s | 10,270 µs; 261 |
| The owner's shard meanwhile, µs | 10,885 / 3,437 / 5,118 / 1,986 / 0 | 3,923 / 1,888 / 1,388 / 2,288 / 523 |
| The mirror's shard | 10,514 / 3,726 / 3,601 / 3,546 / 0 | 4,745 / 997 / 2,069 / 1,929 / 270 |
| Waits: the copies; backend reads; rate control; dirty budget, % | 44; 25; 15; 13 | 53; 25; 18; 0 |
| Absorbed; stripe fill (production: 0.27; 0.88) | 0.21; 0.82 | 0.25; 0.86 |
| Copies; map pages for a block (0.60; 0.18) | 0.15; 0.03 | 0.31; 0.03 |
| Cached leaves; destage from the device (0.06; over 0.75) | 0.11; 0.95 | 0.11; 0.96 |
| Read misses (11%) | 23% | 22% |
| Raw bytes for a live byte; growth for a written byte | 3.47; 0.36, **not settled** | 2.91; 0, settled |
| Verified reads, none wrong | 2,770,053 | 2,824,252 |

- **The threads are busy, not waiting.** The back thread is saturated in both runs, and the shards are 81 to 93% busy. A request
  takes 2.6 times the necessary work. Sockets and device operations are 44% of it, so the next gain has to remove operations.
- The baseline reaches its rate only by deferring collection, and some volumes are still 12 s behind. 180e2933 keeps up and has settled,
  with an allowance of garbage that halves the copies.
- The slowest writes of 180e2933 are in flight for 10 ms, while both shards work for about three quarters of that time. The
  samples do not show whether they queue behind that work or wait for rate control.
- In every pass the last volume has a third of the data, at the same queue depth as the others.
- **The fit is partial.** Absorption and stripe fill match production. Read misses are twice the model's, which is harder than
  production; map pages are a sixth and twice the share of leaves is cached, which is easier. The sizes have not been refitted.

## Runs with limited drives, and `full-host`

At 97f4b9b2, which has the same product, the drives of `full-host-large` had 11 GB each.
[That shrank the dirty budgets](../decisions/production-benchmark.md), so the first two columns show a host
whose cluster is two thirds full, not the scenario as it is now.

| | Large, 60,000 offered | Large, 120,000 | `full-host`, 60,000, for 15 s |
|---|---|---|---|
| Paid IOPS served; the limit | 34,321; 162,000 | 34,265; 153,000 | 60,121; 183,000 |
| 4 KiB write, p50 / p99 | 27 s / 59 s | 31 s / 60 s | 206 / 1,212 µs |
| Read, p50 / p99 | 27 s / 59 s | 31 s / 61 s | 179 / 2,327 µs |
| Fill: half / 90% / all volumes, s; the limit | 38 / 63 / 66; 8.9 | 23 / 48 / 54; 8.9 | 10 / 15 / 17; 2.4 |
| Read-back, likewise | 24 / 33 / 42; 2.6 | 13 / 25 / 36; 2.6 | 6 / 8 / 11; 0.7 |
| Back thread: computing / network / device / polling / off, % | 62 / 33 / 0 / 5 / 1 | 61 / 35 / 0 / 3 / 1 | 60 / 34 / 0 / 6 / 1 |
| Busiest shard, likewise | 39 / 19 / 13 / 30 / 0 | 34 / 16 / 11 / 38 / 1 | 51 / 21 / 14 / 14 / 0 |
| µs for a request without polling: shards; back thread | 68; 35 | 56; 35 | 51; 20 |
| Largest waits | Dirty budget 93% | Dirty budget 95% | The copies 52%, backend reads 23%, rate control 24% |
| Median write: the owner's shard meanwhile, µs, in that order | | | 102 / 60 / 37 / 38 / 0 |
| Slowest 1% (1,607 µs): the owner's shard | | | 1,073 / 313 / 150 / 125 / 0 |
| The mirror's shard | | | 895 / 310 / 200 / 250 / 0 |
| Absorbed; stripe fill; copies for a block | 0.08; 0.24; 0.64 | 0.08; 0.22; 0.62 | 0.21; 0.53; 0.31 |
| Cached leaves; read misses; destage from the device | 0.08; 21%; 0.95 | 0.09; 22%; 0.96 | 1.0; 24%; 0 |
| Raw bytes for a live byte; settled | 2.97; no | 2.96; yes | 3.42; no |
| Verified reads, none wrong | 2,515,966 | 2,528,835 | 1,102,477 |

In `full-host` the slowest writes wait behind other work on both shards, which hardly poll meanwhile. In every
pass the last volume was the one with a third of the data.

## `full-host`, the baseline against 36adc3be

```sh
bench/performance.py full-host --duration 60 --summary
bench/performance.py full-host --duration 10 --summary --bench-options '--rate-scale 2'
```

Three runs of each commit alternated on a dedicated 32-core machine, without `--profile`. A run is both commands, and the hypervisor's wait is
for both; the withheld cores are those of the measured interval. These are all the runs: none failed, and no read was wrong. The back thread
was 100% busy in all. Latencies are p50 / p99 / p99.9, in µs without a unit.

**60,057 offered, for 60 s**

| Run | Served | 4 KiB write | Read | Worst window | Host cores | Cache bytes for a byte | Copies for a block | Raw bytes for a live byte; growth | Verified reads | Wait, s; withheld cores |
|---|---|---|---|---|---|---|---|---|---|---|
| e0abf6f0, 1 | 51,728 | 5.2 s / 20.9 s / 21.5 s | 5.1 s / 20.9 s / 21.5 s | 0 | 3.87 | 3.33 | 0.24 | 3.74; −0.01 | 1,604,108 | 53.6; 0.28 |
| e0abf6f0, 2 | 60,056 | 385 / 2.4 s / 2.6 s | 424 / 2.4 s / 2.6 s | 0 | 3.96 | 3.29 | 0.23 | 3.63; 0.04 | 1,750,697 | 16.7; 0.03 |
| e0abf6f0, 3 | 57,332 | 301 / 6.0 s / 6.5 s | 311 / 6.0 s / 6.4 s | 0 | 3.96 | 3.35 | 0.23 | 3.64; 0.12, **not settled** | 1,719,460 | 9.3; 0.06 |
| 36adc3be, 1 | 58,435 | 257 / 7.2 s / 7.5 s | 358 / 7.2 s / 7.5 s | 0.347 | 3.90 | 3.31 | 0.32 | 2.98; 0.01 | 1,719,763 | 9.3; 0.02 |
| 36adc3be, 2 | 60,121 | 293 / 7.8 s / 8.0 s | 473 / 7.8 s / 8.0 s | 0.205 | 3.90 | 3.29 | 0.33 | 2.97; −0.09 | 1,743,741 | 4.2; 0.02 |
| 36adc3be, 3 | 58,407 | 247 / 6.6 s / 6.8 s | 315 / 6.5 s / 6.7 s | 0.337 | 3.94 | 3.35 | 0.32 | 2.96; 0.01 | 1,725,105 | 5.3; 0.01 |

**119,860 offered, for 10 s.** In every run, writes and reads took 6.0 / 10.9 / 11.0 s, which is the backlog, and the worst window was 0.

| Run | Served | Host cores | Cache bytes for a byte | Copies for a block | Raw bytes for a live byte; growth | Verified reads | Withheld cores |
|---|---|---|---|---|---|---|---|
| e0abf6f0, 1 | 62,259 | 3.57 | 3.04 | 0.26 | 3.84; 0.21, **not settled** | 1,131,715 | 0.01 |
| e0abf6f0, 2 | 55,589 | 3.52 | 3.14 | 0.29 | 3.84; 0.30, **not settled** | 1,075,070 | 0.06 |
| e0abf6f0, 3 | 60,050 | 3.55 | 3.14 | 0.28 | 3.84; −0.06 | 1,136,982 | 0.01 |
| 36adc3be, 1 | 49,558 | 3.55 | 3.33 | 0.35 | 3.17; −0.18, **not settled** | 1,090,245 | 0.05 |
| 36adc3be, 2 | 57,431 | 3.55 | 3.14 | 0.34 | 3.18; 0 | 1,117,060 | 0.01 |
| 36adc3be, 3 | 57,192 | 3.57 | 3.20 | 0.34 | 3.18; −0.06 | 1,117,331 | 0.01 |

- **Neither commit sustains 60,000 for 60 s without a backlog of seconds.** The median p99 of writes is 7.2 s against the baseline's 6.0 s, within its range.
- **These runs show no gain in rate.** The medians are 58,435 against 57,332, and at twice the load 57,192 against 60,050. Both are within the baseline's range.
- At 60,000, 36adc3be takes 18% less raw space and copies 40% more blocks. Its worst window is 0.21 to 0.35 instead of 0.
- The hypervisor's wait was higher in the baseline's runs, above all in the first, so the lower write p50 of 36adc3be is weak evidence.

## With spans, runs and backend work on the shards

**785174cb includes the [longer spans of a saturated thread](../decisions/long-spans.md), which 2e971eb0 removed.** They gave fuller stripes, so the later code is slower than these runs: at 60,000 it equals the
[runs without a limit](../decisions/back-threads.md#only-the-excess), with a write p99 of 1,081 to 1,262 µs and a back thread that is 93 to 99% busy. The baseline's two undisturbed runs below are as fast as that.

```sh
bench/performance.py full-host --duration 40 --summary
bench/performance.py full-host --duration 10 --summary --bench-options '--rate-scale 2 --warm-up 35'
```

Three runs of each commit alternated on a dedicated 32-core machine. No read was wrong. The hypervisor's wait was 386 s in the baseline's first run, 157 s in the other's, and below 3 s otherwise.

| | e0abf6f0 | 785174cb |
|---|---|---|
| 60,063 offered: served | 54,942; 60,062; 60,062 | 60,062; 60,063; 60,063 |
| 4 KiB write, p50 / p99 | 11 s / 29 s; 180 / 1,221 µs; 179 / 1,221 µs | 139 / 950; 125 / 692; 150 / 1,020 µs |
| Worst window | 0; 0.94; 0.93 | 0.93; 0.95; 0.94 |
| Back thread busy; stripe fill; raw bytes for a live byte | 0.97 to 1; 0.53; 3.4 to 3.8 | 0.76 to 0.82; 0.61; 2.69 |
| 119,990 offered: served, with a backlog of seconds | 44,184; 64,727; 69,321, none settled | 105,724; 92,423; 89,446, the last not settled |

On the idle development machine (Zen 5), the second command served 89,904 and 88,411 at 2e971eb0, alternating with 71,992, 80,185 and 64,068 at 98acf307. Only one of those five had settled.

### `full-host-large` at 785174cb

One run of `--duration 40 --profile` at 60,000, in the run with 157 s of the hypervisor's wait, of which 0.04 cores fell in the measured interval. **Its tail is far worse than the 3 ms of 180e2933's one run.**

| | |
|---|---|
| Paid IOPS served of 60,032; the limit | 60,034; 184,000 |
| 4 KiB write, p50 / p99 / p99.9; read | 293 µs / **1.35 s** / 1.6 s; 391 µs / 1.33 s / 1.6 s |
| Worst window | **0.02** |
| Fill: half / 90% / all volumes, s; the limit is 8.9 | 19 / 44 / 52 |
| Read-back, likewise; the limit is 2.6 | 41 / 41 / 43 |
| Back thread: computing / network / device / polling / off, % | 61 / 36 / 0 / 2 / 1 |
| Shards, likewise | 56 / 21 / 14 / 9 / 0; 45 / 23 / 13 / 19 / 0; 52 / 20 / 15 / 13 / 0 |
| µs for a request: necessary; shards and back thread without polling | 27; 54 and 20 |
| Sockets; TLS, on the shards + the back thread | 13.2 + 7.5; 4.6 + 3.9 |
| Device; log and mirror; stripes and map | 8.5; 6.3; 4.2 |
| Cache device: writes; reads a second | 60,300; 27,000 |
| Slowest 1%: mean; before it was sent | 1.45 s; 1.42 s |
| Waits: the copies; backend reads; rate control; log reads, % | 50; 30; 14; 5 |
| Absorbed; stripe fill; copies for a block; read misses | 0.25; 0.85; 0.32; 22% |
| Raw bytes for a live byte; verified reads, none wrong | 2.8, settled; 2,968,477 |

The back thread is still 99% busy here, and one shard 97%. The slowest writes waited in their client behind a backlog, whose cause the samples do not show. Device operations fell by a fifth, but a request's
CPU time did not. In each pass the last volume had a third of the data.
