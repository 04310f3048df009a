# Why a full host misses 22% of its reads, and what would write less

## Problem

In `full-host-large` the read cache misses 22% of the bytes, where the model of the backend has 11%, and it issues a third of the
device writes. With saturated shards it missed 48 to 57%. **No change of the policy was kept**, only [more writers](#saturated-shards).

## Method

A temporary model replayed the scenario's 30 volumes at a quarter of its size through the real `CacheIndex`, with a log in front and
contiguous backend runs behind it. With the scenario's settings it fetches 21% and issues 25,600 cache writes a second, like the real host.
Each row is one seed. The cost is an estimate of the host's CPU time in ms a second: 5.5 µs for a cache write, 5 for a cache read, 15
for a call to the backend and 8 for each run that it reads.

## The misses

| Part of the bytes that are read | % |
|---|---|
| In the log | 30 |
| Blocks that the run touches for the first time | 7 to 9 |
| Other misses | 8 to 10 |
| Hits between two misses, which are fetched with them | 3.5 |

- **The first guess, a cache that is still cold, was wrong.** It is 98% full after 130 of the 160 s of warm-up, and the misses are the same after 400 s.
- Only 14% of the requests miss, which is 2,100 calls and 3,800 runs a second, or about 0.06 cores.
- **Space matters more than any policy.** With spans of 12 s, a cache with 75% of the device fetches 18%, and one with 50% fetches 28%.
  So a larger log costs hits, although it serves half of the reads itself.

## Options

Spans last 8 s, the cache has 65% of the device, and an update comes one span after its span's end, which favours the last two rows.

| Each by itself | Fetched | Calls; runs | Cache writes; their blocks | Cost |
|---|---|---|---|---|
| Unchanged | .236 | 2,597; 4,648 | 19,472; 41,118 | 213 |
| An update counts as a hit | .228 | 2,394; 4,437 | 21,294; 41,898 | 220 |
| A written block that is not admitted leaves a ghost | .239 | 2,643; 4,713 | 19,037; 40,053 | 211 |
| A written block is admitted only if it was in the main queue | .238 | 2,679; 4,701 | 18,274; 38,430 | 207 |
| An update drops a block that is still in probation | .253 | 2,779; 4,946 | 21,553; 38,166 | 233 |
| At most 2 hits are fetched with their neighbours, instead of 7 | .220 | 2,726; 4,489 | 19,466; 41,108 | 215 |
| None is | .201 | 3,243; 4,423 | 19,466; 41,103 | 225 |
| An extent that is dirty again is dropped instead of updated | .240 | 2,680; 4,727 | 17,634; 35,243 | 206 |
| It keeps its entries without data (a bound; the index has no such state) | .233 | 2,560; 4,601 | 16,562; 35,473 | 196 |

The best row saves 0.35 µs of a request's 50, before a lookup in the dirty index for each extent. In this load every access to a
block is a read with a probability of 0.3, whatever came before, so no history can tell which update will be read. An update that is dropped
saves 5.5 µs and costs about 0.3 × 26.

## Saturated shards

`SlotStore` had two writers, and each completes one write in an iteration of the event loop. A saturated iteration takes over a millisecond, so
the queue reached its limits: fills were skipped, and updates became evictions. The hits then follow the writes, at about 0.3 each.
More writers at all times [delay the log's commits on a slow disk](commit-pipeline.md). So a backlog of 8 MiB gets one for each 25 µs that a
write took, up to 32, and only if that write completed within three polls, which shows that it did not wait for the device.

```sh
bench/performance.py full-host --duration 8 --profile --summary --cluster-options '--host-back-threads 3' \
  --bench-options '--rate-scale 2 --warm-up 18'
```

Three alternating runs on a dedicated 32-core machine, with 120,000 offered. The back threads have extra cores, so that the shards are the limit.

| | Read misses, % | Served, thousands | The shards' µs for a request | Cache bytes for a byte | Withheld cores |
|---|---|---|---|---|---|
| 98acf307: 2 writers | 52, 48, 57 | 101, 113, 101 | 33.3, 31.2, 35.7 | 2.45, 2.35, 2.35 | 0.5, 0.4, 0.9 |
| 1c62060c: up to 8, with the [prefetches](shard-cpu-time.md#cache-misses) | 47, 45, 46 | 106, 97, 111 | 33.9, 37.1, 32.2 | 2.44, 2.43, 2.50 | 1.7, 1.5, 0.1 |

Eight were too few, and **the rate did not change**. That version also probed every write, which cost the simulated host of `HostCpuWithReads` goodput: 0.889 of its peak
against 0.916. With one probe in 5 ms it is 0.912.

The final rule was measured in the same way, with `--duration 6` and `--warm-up 16` and without `--profile`, on a machine without AVX-512. Both rows are commit 95041e54.
The second was also [compiled with a profile](compiler-optimization.md), which by itself changed nothing in another load.

| Writers | Read misses, % | Served, thousands | Back threads, cores | Storage nodes, cores | Cache bytes for a byte |
|---|---|---|---|---|---|
| Limited to 2 | 54, 51, 58 | 105, 114, 112 | 1.99, 2.11, 2.48 | 10.1, 8.0, 8.2 | 2.34, 2.47, 2.29 |
| **Up to 32 (kept)** | 26, 26, 28 | 114, 113, 107 | 2.01, 2.06, 2.14 | 7.6, 7.1, 7.0 | 2.74, 2.79, 2.62 |

The misses halve, and the served rate stays within its range. No run sustained 120,000, and the p99 was seconds in all. The rule was not measured on a disk.

## Headers of 512 bytes

They would take the cache bytes for a guest byte from 3.3 to about 2.7, and were not built.

- They save no device operation and no CPU time, which are what limits a host.
- Records would no longer be aligned to 4 KiB. Each commit would end inside a page that the next one continues. A drive that maps 4 KiB
  units writes that page twice unless its buffer merges them, and drives with 4 KiB sectors cannot do it at all.
- The emulated drive counts bytes, so it would show the gain whether or not a drive's wear falls. That needs a real drive's count of flash writes.

Load shares the headers, so saturated shards have 2.6 to 2.8. **The target of 2.6 is missed.**
