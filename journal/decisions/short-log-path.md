# The write log's and the frontends' cost per request

## Problem

The write path has about 3 µs of software for each request and each mirrored record. On Zen 3 under
nested paging a cold cache line or TLB miss costs up to 300 ns, so path length matters, and a write
also waits for the longest uninterrupted piece of other work on its shard.

An append took a `std::map` node, a B-tree entry for the pending cost, four index lookups, a B-tree
insertion and a range update, two coroutine frames, a zeroed page and a `Transfer`.

## Method

Callgrind on `append_benchmark` and `request_benchmark`, as the difference of two counts. The figures
include the event loop and the benchmark's own loop, and exclude the kernel. Callgrind counts one
instruction for each byte of `rep stosb`, so `memset` is left out. Latency was not measured for any
single change: the machine was shared, and had no performance counters.

## The log

| 4 KiB append, mapped tmpfs | Instructions | Of which the copy | Heap allocations |
|---|---|---|---|
| Before, with pooled frames and buffers | 6,680 and a zeroed page | 1,600 | 4.4 |
| One hash lookup, one pooled object, chunked index, no frames, one fence | 4,410 and a zeroed page | 1,210 | 1.0 |
| The header page reused and buffer lists pooled | 4,290 | 1,210 | 0.01 |

The second row includes 256-bit stores, which save 100 instructions. Its other changes share one
object and were not built separately. Through io_uring the append fell from 5,650 and a zeroed page to
4,290, and from 5.3 allocations to 0.04.

- **Pending appends** are in an intrusive set for each volume. A list would be cheaper by about 100
  instructions, but a resend after a reconnection would take quadratic time.
- **The index** keeps 32 consecutive slots in a chunk and caches the last chunk and range. For a 2 TB
  cache it takes 0.25 GB instead of 0.34. Records that are 32 or more sequences apart take 576 bytes
  each, which is still a seventh of their cost in the log.
- **The header page** is reused when the device has released it, and only its stale bytes are cleared.
  A page from the pool would be one that destage has freed, long out of the processor's cache.
- **Not writing the header page's padding** would nearly halve the copy, but only through the
  mapping, and the format specifies zeroes. It was not built.
- **The small stream** now ends at 16 KiB instead of 64, so that there is one definition of small.
  Its effect on disk is not measured.

## Other work on the shard

| Work | Before, in one piece | Now |
|---|---|---|
| A trim | All its records | 256 records, at 65 instructions each, in background slices |
| A summary | 80 KB encoded, zeroed, copied and checksummed; a 160 KB vector for each segment | Encoded as entries arrive, into pooled pages; checksummed 32 KiB at a time |
| A checkpoint (about 32,000 instructions, with zeroing) | Ahead of requests | Still one piece, but in the background unless a stream may soon need it |
| Destage's reads | Up to 8 batches of 16 copies at once, then each batch verified whole | Copied and verified about 8 blocks at a time |
| A large record's read or scrub | 256 KiB verified | 64 KiB |
| Relocation | 1 MiB read and verified | About 8 blocks or 128 entries |
| A large write through the mapping | 64 KiB | 32 KiB |

A trim raises the trim point in steps once it is durable, and completes after the last. Freeing the
records lazily after completion was rejected: the costs that budgets read would then be late.

Still in one piece, because they are rare: removing a volume, discarding an epoch's records, and
decoding the summary of a segment that is relocated.

## Frontends

| 4 KiB write, 10 volumes on the thread | Before | After |
|---|---|---|
| vhost-user | 6,080 | 4,930 |
| Of which polling the rings, over three iterations | 1,600 | 1,070 |
| NBD | 6,110 | 5,650 |

Neither allocates. For vhost-user, a small request is one pooled object that is decoded in place,
and an idle ring is polled through a copy of its index and address. Three prefetches overlap misses
that were serial (the ring entry with the index, the header with the data, the event index with the
used ring). They cost instructions, and their gain is not measured.

The wrong guess was that the coroutine frames dominate. Once frames are pooled, NBD's two cost
under a tenth of its path. What remains there is a second copy of the payload, out of the socket's
buffer, and three system calls.
