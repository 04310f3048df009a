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
