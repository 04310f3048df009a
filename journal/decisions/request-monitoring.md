# Request monitoring

## Problem

`volume show` had a rate and a throttle reason, but no latency, and nothing said why a request was slow.
A 4 KiB write takes about 25 us and its p99 is the headline, so the measurement could add one clock read
and no allocation or coroutine frame. Shards share nothing, so a scrape may take no lock that they use for I/O.

## Where to measure

| Option | Verdict |
|---|---|
| In each frontend | Not built: the logic twice, and the simulator's guests bypass both |
| A `BlockVolume` decorator | Not built: a `Future` has one waiter, so observing a completion needs a coroutine frame per request |
| **An intrusive `RequestTimer`** that moves with a write's promise, or lives in a read's frame | Chosen. It reuses a clock read that the path already has, and adds one |

The latency thus excludes the transport, and is lower than what a client measures.

## The stage of a slow request

Timestamps at each stage would need five clock reads, and would say nothing about a request that never completes.
Instead, a timer of each shard inspects the oldest read and write of every volume. It fires together with the lease
renewals, so it wakes no idle shard. A request keeps a majority vote over its samples in 5 bytes. The threshold spans at least
four samples. The costs:

- Later requests get the stage of the oldest one. That is exact for writes, which commit in order, but a read that waits
  for the limit behind one that is stuck on the backend is attributed to the backend.
- The oldest write of a throttled volume is often one that has just been admitted. So the admission's reason wins unless
  that record has been on its way for 100 ms.

The age of dirty data uses the same samples: one commit in each gets a timestamp, so the age is up to 250 ms too high.

## Scrapes

prometheus-cpp's own counters are atomics and its histograms take a mutex, so only its HTTP server and serializer are used.
A scrape posts to each shard for a copy of its plain counters, and converts them on the server's thread. If a shard is silent,
all sums are omitted, because a smaller sum looks like a counter reset. Host totals include the volumes that have left for
the same reason. Per-volume histograms would be over 3 million series for 70,000 volumes, so they stay in the host and reach only
`top`, as quantiles.

The endpoint is off by default because it has no TLS and reveals volume names. Turn it on wherever a management network exists.

## Cost

Measured on tmpfs, on a shared 32-core virtual machine. The builds before and after also differed by a few unrelated commits.

| Figure | Before | After |
|---|---|---|
| `bench/performance.py single-write --protocol vhost-user`, p50 / p99 in us | 24 / 69 and 30 / 73 | 38 / 93 (one run) |
| The same load on two running clusters, 8 alternating runs of 1 s: p50 range, p99 range | 30 to 37, 74 to 89 | 30 to 38, 76 to 92 |
| Their medians, p50 / p99 | 32.5 / 80.5 | 35 / 84.5 |
| CPU time of `twinblk --version`, which loads four more libraries, 5 pairs | 26 to 28 ms | 22 to 30 ms |
| `cluster up`, one run | 1.46 s | 1.55 s |
| An idle host with three volumes | | 0.33% of a core |

`perf` attributes 0.12% of the host's samples to the new functions, or 0.24 us per write on a loaded machine, without the
clock read. That does not explain a difference of 2.5 us. The placement of the two clusters' memory or the unrelated commits
may, but this is not established: the comparison needs repeating with the parent commit and with the clusters swapped.

## What remains of the own metrics code

prometheus-cpp serializes every response. `MetricSet` only sums the shards' copies into the library's types, and the other files define this product's metrics.
The one replaced part is the HTTP server, of 100 lines: with the library's, [eight idle connections blocked a scrape](../bugs/k20-ports-and-units.md).
The library's counters were not timed against plain ones.
