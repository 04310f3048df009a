# Removing work from a host's shards

## Problem

At 60,000 paid IOPS a shard is about 90% busy, and small writes queue. The plan had seven changes. A profile
decided which to build, and **it is flat**: apart from the kernel's TCP and the device operations, nothing exceeds 2 µs of a request's 50.

## Each change

CPU times are µs for a guest request, from `perf` on a host's three shards, on a busy machine with the emulated
drive. They are single profiles, and only leads. Latency was not measured for any single change.

| Change | Before | After | Kept |
|---|---|---|---|
| Stamp only the used part of a reused header page | 0.47 | Below 0.05 | Yes |
| [Cache writes in runs](read-cache-runs.md): device operations, at 42,000 | 7.4 | 6.3 | Yes |
| The same: the cache's updates, fills and queue | 2.3 | 1.5 | Yes |
| `epoll_wait` for a poll that does not sleep, in a microbenchmark | 295 ns a poll | 222 ns | Yes |
| Pools for buffers of 20 to 256 KiB; all of jemalloc | 1.0 | Not isolated; see `allocation` below | Yes |
| A guest's read from the local log without a request message, in `full-host-large`, with the two paths alternating in one run | 1.0 | At most 0.35 | Yes |
| XXH3 of a sector, inlined for AVX2, in a microbenchmark | 149 ns a block | 117 to 127 | No: about 0.1 |
| Encrypt from guest memory | The copies take 0.3 for small requests and under 0.5 for large ones | | Not built |
| Decrypt mirrored records into log buffers | The copy takes 0.16 to 0.19. Large records already have none | | Not built |
| Hits of the read cache without coroutines | An estimated 0.7; [an earlier attempt](read-cache-writes.md#one-timer-for-all-cache-reads) gained nothing | | Not built |

The copy from guest memory mostly waits for cache lines that the guest's core holds, as the cipher would. It also
gives both copies and the checksums one stable input, and the key is chosen only at admission.

A reused header page has the same bytes as a fully stamped one, which `ReusedPageEqualsFullyStampedPage` checks for
all pairs of five and 65 sizes. So torn and stale pages are judged as before. On real processes, 38b6b234 replayed the
log of two killed hosts of this version, and each version loaded the cache that the other had saved, with every block verified.

A read from the local log that fails or takes 200 ms continues on the general path, which asks the mirror first. If
the mirror fails too, the local copy is read a second time. Two existing tests fail if it returns the local error, and
two others without the 200 ms.

## Together

Commit 20234a54 against 1ff23a8d, which has the product code of 38b6b234, alternating on a dedicated 32-core machine.
It precedes the [last change of the cache's steps](read-cache-runs.md#the-queue).
Latencies are p50 / p99 / p99.9 in µs. Work is the shards' time without polling.

```sh
bench/performance.py full-host --duration 8 --profile --bench-options '--warm-up 20'
bench/performance.py full-host-large --scale 0.12 --medium loop --protocol nbd --duration 6 --profile \
  --bench-options '--rate-scale 0.33 --warm-up 12'
```

The short warm-up ends before collection has settled, so **these runs compare the shards, and do not show what a host sustains**.
The first pair of `full-host` runs gave no result, probably because of a limit of 90 s on the new machine.

| 60,000, emulated drive, vhost-user | 4 KiB write | Read | Work | Device writes; reads a second | Sends for a write | Cache bytes for a byte |
|---|---|---|---|---|---|---|
| Before | 234 / 1,532 / 6,521 | 236 / 6,160 / 16,777 | 52.2 | 75,042; 7,947 | 1.49 | 3.25 |
| After | 159 / 782 / 2,064 | 172 / 3,654 / 14,549 | 50.5 | 73,706; 6,663 | 1.70 | 3.33 |
| Before | 211 / 1,376 / 2,359 | 252 / 4,981 / 14,942 | 52.0 | 74,965; 8,023 | 1.50 | 3.26 |
| After | 124 / 606 / 1,171 | 135 / 2,703 / 10,224 | 46.1 | 77,901; 7,036 | 1.81 | 3.38 |

| 20,000, loop device, NBD | 4 KiB write | Read | Work | Device writes a second |
|---|---|---|---|---|
| Before | 268 / 5,243 / 18,743 | 243 / 6,816 / 21,889 | 105 | 32,742 |
| After | 233 / 1,188 / 3,408 | 194 / 1,556 / 4,489 | 100 | 31,311 |
| Before | 270 / 1,327 / 2,408 | 218 / 1,835 / 5,145 | 102 | 32,765 |
| After | 224 / 1,245 / 2,605 | 178 / 1,262 / 3,604 | 89 | 31,468 |
| Before | 247 / 1,335 / 2,966 | 196 / 1,704 / 4,620 | 101 | 33,401 |
| After | 227 / 1,221 / 3,047 | 184 / 1,401 / 4,325 | 93 | 31,337 |

- **The device writes did not fall at 60,000, and the bytes and sends rose.** A shard that waits less batches less. If the
  cache wrote the same blocks, the bytes imply 6,000 to 9,000 more commits a second, and so about 7,000 fewer cache writes.
  That is less than the third that the traces predict.
- The read misses were 34.5 to 34.7% before and 33.9 to 34.6% after.
- `allocation` fell from 1.4 and 1.7 to 1.2 and 1.0, and `copies` from 2.5 and 2.6 to 1.8 and 2.1.
- Each shard, back thread and storage shard can keep up to 15 MiB more in its pools.

## Cache misses

Most of the time that a profile gives to checksums, ciphers and copies is the first access to a block. These are ns for a
block in a microbenchmark on Zen 5, while other programs used the memory's bandwidth:

| | In the processor's cache | Cold, 32 adjacent blocks | That, with the next block prefetched |
|---|---|---|---|
| XXH3 | 61 | 550 to 578 | 329 to 423 (kept) |
| XTS in place | 332 | 817 to 993 | 623 to 712 (kept) |
| A copy from the guest, then XTS and XXH3 | | 932 to 1,226 | |
| XTS directly from the guest, then XXH3 | | 1,097 to 1,150 | 1,203 to 1,450 |

So **encrypting from guest memory gains nothing**: the copy loads cold lines faster than the cipher does. Prefetching a block just before its own
use gave no clear gain, and neither did AVX-512 inlined for a block's eight fingerprints (90 against 95 ns).

The other changes have only profiles or counts, from a busy machine. Percentages are of a shard that serves one volume at depth 128.

| Change | Before | After |
|---|---|---|
| A ring's next 16 requests are prefetched: reading the chain; copying the data | 2.6 to 3.1%; 3.2 to 3.5% | 0.8% for the prefetch; 1.7 to 2.6% |
| A large record's block checksums stay in memory, 0.1% of its size: device reads for a part of it | 2 | 1 |
| Two coroutine frames fewer for a read from the log | | Not isolated |
| Destage prefetches the next record of a run (commit 788f0b36, not kept): the whole verification | 3.7% | 4.2% |
| `std::copy_n` for a header's entries, because g++ 12 compiles `std::ranges::copy` of constant bytes to a loop over single ones | 0.3 to 0.4% for the function | Not isolated. The same loop took 11% where it copied whole blocks |

Not built:

- **A hash table in place of `DirtyIndex`'s B-tree**, which takes 7 to 9% of that shard. Long queries need an order, so it would be a
  table for each region, and reads would search both it and a tree of the longer records. I estimated no gain for a mix with 30% reads.
- **Fewer sends and commits.** A saturated shard already has 0.13 sends and 0.08 commits for a write of that volume, so
  they do not limit the rate. Below saturation, [waiting for a batch](commit-coalescing.md) raised the latency.
- Half of the time in `recv` is the kernel sending an acknowledgement, which it does after two small segments whatever the socket's options.

## What stands in the way of 100 / 400

| Cost at 60,000 | µs for a request | What would remove it |
|---|---|---|
| The kernel's TCP | 15 | Another transport for small mirror messages |
| Device operations, of which about two thirds are commits | 8 | Sharing commits, which [added latency](commit-coalescing.md) |
| Ciphers and checksums | 7 to 8 | Nothing known |
| All other code | 16 to 18 | Nothing known; [profile-guided optimization](compiler-optimization.md) gained nothing |

In `full-host-large`, destage also reads each record from the log by itself, because a round is ordered by
address. Those reads and the guests' were three quarters as many as all device writes in one overloaded run. Up to 128 are
submitted at once, and their completions have the priority of requests. Reading a span in the log's order would merge them.
