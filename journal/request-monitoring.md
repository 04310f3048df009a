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
the same reason. Per-volume histograms would be 3.4 million series for 70,000 volumes, so they stay in the host and reach only
`top`, as quantiles.

The endpoint is off by default because it has no TLS and reveals volume names. Turn it on wherever a management network exists.
