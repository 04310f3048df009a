# A benchmark with production's ratios, and its table of time

## Problem

`full-host` has a working set of 6 GiB. Its maps fit in memory, and its dirty budgets end a span after
0.4 s, while the data is still in memory too. A production host, with 4.1 TB behind a 2 TB cache, has
6% of its leaves cached and reads most destaged blocks back from the log. A model of the backend
showed that both differences flatter the product. The new counters confirm them: `full-host` reports
`cached_leaves=1.0` and `destaged_from_device=0.0`.

They also show a third. After its 60 s of warm-up `full-host` has not settled: collection is deferred, so
raw space is at 3.4 bytes for a live byte and still growing, with 0.31 copies for a block where the
model has 0.69. A short run at 60,000 paid IOPS can therefore pass where a long one collapses.

## The scenario

Stripes must stay full, so time cannot shrink as much as space. `full-host-large` divides time by 5
and space by 170, lowers the Zipf exponent from 0.99 to 0.95, and limits the cached leaves to 4 MB
and the recent data to 26 MiB. It reports the ratios that it was fitted to, so that a change of
policy shows when it needs a refit. [host-time](../measurements/host-time.md) has the runs.

| Option | Result |
|---|---|
| Lower the whole memory budget of the maps | Rejected without a run: overlays and stripe buffers share it, so it would force checkpoints and serialize stripe writes. `leaf_cache_size` limits only the leaves |
| A setting for a fixed garbage allowance | Not built. It would hide the policy under test. The run reports raw space and its trend instead |
| Drives of 11 GB, so that deferred collection cannot exhaust the memory (97f4b9b2) | **A wrong guess.** I expected it to affect only the allowance. But dirty budgets follow the backend's free space: at a fifth of the size they were 439 MB, against 558 with unlimited drives. The stripes were a quarter full, and the host served 34,300 paid IOPS whether offered 60,000 or 120,000. The drives are now unlimited, and the peer's cache is smaller instead |
| Offer 5% more load for the leaves that the smaller map lacks | Not done: `achieved_paid_iops` would no longer be comparable with the targets. `map_pages_per_block` shows the difference |
| A polling CPU for each of 16 partners (97f4b9b2) | **A wrong guess.** It left five CPUs to the storage nodes, which need over four, and the partners' back threads. The host served 16,300 against 23,600 with one peer, with its back thread a quarter idle. Partners now share 19 CPUs and sleep, which adds a wake-up to each write |

`--scale` shrinks time and space alike. It keeps the share of cached leaves and of destage from the
device, but not the fill of the stripes.

## The table

| Option | Result |
|---|---|
| A tracer in the event loop, the log and the mirror | An earlier study used one, as a patch of 29 source files. It divides a single write into twelve stages, but each redesign of those paths would break it |
| The host's sampled stages (`host_wait_seconds_total`) | Used. They tell throttling from waiting for a copy, but not what a shard was doing |
| **`perf` samples, joined by time with the generator's requests** | Chosen. The product needs only `volume_shard_index`. The generator reports the times of every fourth 4 KiB write, and the table counts the samples of that write's two shards while it was in flight |

The join gives means over thousands of writes, not one write's path, and it does not say which of the
two shards the write was waiting for. The five parts of a row have a sampling error, so they may add up
to more than the mean. The components come from patterns of symbol names: after a renaming, time moves to
the caller's component or to `other`.

The limit multiplies a run's own counts by fixed costs from microbenchmarks on one Zen 4 machine, so
it is too high for a slower CPU, and it falls when a policy copies more blocks.

## The cliffs

`bench/cliffs.py` began as a script with its own cluster class and its own C++ load generator. The
port uses `twinblk bench`, which gained sequential offsets. It gave up two things: versions of blocks
that persist from one load to the next, and verified writes below 4 KiB. Its scenarios for faults and
overload were dropped, because `bench/performance.py` and `bench/overload.py` have them.
