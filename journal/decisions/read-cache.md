# The read cache's index and policy

## Problem

The index may use 0.2% of the device, and the cache may use 75% of it. That is 10.9 bytes for each
cached 4 KiB block, including ghosts and hash tables. The main workload reads scattered 4 KiB blocks,
and at least half of the space must then hold data. A CRC32C alone takes 4 of those bytes.

## Layout

The first four rows are arithmetic. Only the last was built.

| Layout | Bytes per scattered block | Space that holds data | Other cost |
|---|---|---|---|
| 64 KiB lines with a valid bitmap | About 85 | 6% | |
| 8 KiB lines, hash table, no ghosts | 21 | 50% | No adaptive policy |
| Slot array, hash table of slot numbers, ghosts | 16 | 68% | Rehashing a table of gigabytes |
| Short key fingerprints, identity folded into the checksum | 10 | 100% | A wrong read once in 2^48 misses |
| 256-way sets, with the address implied by the way | 10.9 | 100% | A 1 KiB search per lookup; replacement within a set |

An entry is a 32-bit tag, a checksum and one byte of state. The key is exact, because the set index
supplies the bits that the tag omits. A set also has 223 ghosts of 16 bits and a 32-byte header.
Keeping checksums on the device instead would cost a second read per hit, or unaligned blocks.

Sixteen consecutive blocks share a set and a tag, so one search serves them, and they are adjacent
on the device when they are filled into free space. Ways are striped over the device. When the log
takes space, each set loses its highest ways and nothing moves.

Measured with jemalloc, for a 2 TB device with all 366,210,928 slots full and ghosts in every set:
3.983 GB by the index's own count (0.199%), 4.10 GB resident for the whole process, and 46 MB when empty.
A very small device
loses one set to the budget: a 4 MiB device uses two thirds of its cache space.

## Checksums do not detect races

The first idea was to let the checksum reject a slot that was reused during its read. But every
block that ends with its own CRC32C has the same CRC32C, and guests do write self-checksummed
blocks. So a write to a slot marks the reads in flight there, and the checksum guards only against
the device. All blocks in the cache's tests have equal checksums. The random test fails if that
marking, the invalidation of fills (I19) or the wait in `set_start_offset` is removed.

## The first policy

ARC's lists need two links per entry, which do not fit. The first policy was S3-FIFO within each set, with
two clock hands in place of the queues, and one probation fraction that ghost hits adjust.

Read miss ratios from `cache_trace_benchmark`, by cache size as a share of the blocks read. P3 and
OLTP are from Megiddo and Modha, "ARC: A Self-Tuning, Low Overhead Replacement Cache", FAST 2003.
CloudPhysics is a short sample from Waldspurger et al., FAST 2015. Zipf is 2,000,000 reads of 200,000
blocks with exponent 0.99. Read-ahead is off.

| Trace | Size | LRU | ARC | Chosen | Fixed 3% | Fixed 10% | Fixed 25% | Unweighted ghosts |
|---|---|---|---|---|---|---|---|---|
| P3 | 1% | .885 | .884 | .879 | .897 | .885 | .882 | .884 |
| P3 | 10% | .734 | .621 | .598 | .577 | .589 | .630 | .611 |
| P3 | 40% | .263 | .252 | .266 | .275 | .267 | .265 | .265 |
| OLTP | 1% | .583 | .546 | .533 | .556 | .534 | .532 | .545 |
| OLTP | 10% | .335 | .327 | .315 | .337 | .320 | .315 | .315 |
| OLTP | 40% | .230 | .231 | .229 | .229 | .229 | .229 | .229 |
| CloudPhysics | 1% | .922 | .924 | .926 | .938 | .932 | .928 | .926 |
| CloudPhysics | 10% | .916 | .858 | .871 | .871 | .871 | .871 | .871 |
| CloudPhysics | 40% | .827 | .763 | .822 | .808 | .808 | .810 | .822 |
| Zipf | 1% | .504 | .414 | .410 | .406 | .410 | .421 | .447 |
| Zipf | 10% | .284 | .240 | .234 | .231 | .234 | .242 | .261 |
| Zipf | 40% | .145 | .136 | .135 | .132 | .133 | .136 | .137 |

The first version moved the fraction by one block for every ghost hit ("unweighted"). Most ghosts
come from the probation queue, so it adapted towards a large queue and lost to a fixed split on Zipf
traffic. Weighting a hit by the ratio of the ghost counts, as ARC does, fixed that.

That policy beat ARC in 5 of the 9 public cases and lost in 4. Most of the loss came from
never promoting sequential streams, which these traces read again. With stream detection off (and a
6% minimum), CloudPhysics improved to .861 at 10% and .763 at 40%, and P3 to .262 at 40%.

## Streams, and ARC against S3-FIFO

Sequential blocks now have a third queue. A stream replaces its own blocks once it has 32 ways of a
set, and other fills replace stream blocks first. A second read promotes a stream block, as does a ghost.
The first read of read-ahead does not count, nor does the block that two unaligned reads share.

ARC was built in the same sets in its clock form (commit 8465572, `cache_trace_benchmark_arc`): one
reference bit, a split from 0 to 100%, ARC's ghost lengths, and the same stream queue. An exact order
would take another byte per entry, which is more than half of the ghosts' space. Miss ratios at 1%, 10% and
40% of the footprint, seed 1:

| Trace | LRU | Textbook ARC | ARC in sets | S3-FIFO |
|---|---|---|---|---|
| P3 | .8852 .7339 .2625 | .8836 .6205 .2516 | .8780 .5895 .2542 | .8724 .5941 .2483 |
| OLTP | .5834 .3348 .2296 | .5459 .3273 .2310 | .5448 .3198 .2294 | .5387 .3193 .2293 |
| CloudPhysics | .9219 .9160 .8273 | .9239 .8584 .7626 | .9240 .8674 .7266 | .9240 .8549 .7237 |
| Zipf | .5479 .3182 .1753 | .4517 .2692 .1646 | .4499 .2657 .1637 | .4459 .2627 .1637 |
| Moving Zipf | .7978 .5509 .3352 | .7093 .5324 .3373 | .7091 .5358 .3430 | .7097 .5417 .3447 |
| Recency | .5176 .3734 .3131 | .5169 .3783 .3120 | .5175 .3744 .3131 | .5144 .3675 .3114 |
| Zipf and scan | .6325 .4943 .4267 | .5445 .4583 .4210 | .5440 .4543 .4208 | .5446 .4564 .4208 |
| Zipf and loop | .7107 .5716 .4893 | .6106 .5014 .4587 | .6112 .4974 .3659 | .6101 .4886 .3658 |
| Files | .9685 .7020 .3888 | .8933 .6216 .3728 | .8808 .6069 .3567 | .8814 .6015 .3528 |
| Full host | .7639 .5209 .2923 | .6518 .4628 .2821 | .6501 .4594 .2809 | .6451 .4527 .2771 |

S3-FIFO is better than ARC in sets in 7 of the 9 public cases, so it stays. It is better than textbook ARC
in 8, and 0.0001 worse on CloudPhysics at 1%. The parameters were chosen while looking at the public
traces, Zipf, Recency, Files, and Zipf and loop. Moving Zipf and Zipf and scan were not looked at, and
Full host only for admission. Moving Zipf is a loss of up to 0.9 points to ARC, and at 40% to LRU too.

Single changes, in points of miss ratio; negative is better. They were measured at different stages.

| Change | Effect | Kept |
|---|---|---|
| The stream queue, with promotion and ordered ghost lists | CloudPhysics 40%: -9.7. P3 40%: -1.1 | Yes |
| No stream detection at all | CloudPhysics 40%: +5.5. OLTP 1%: -0.9 | No |
| A stream's ghost hit does not promote | P3 40%: +0.7. CloudPhysics 10%: +1.2 | No |
| An adaptive size for the stream queue | Files 1%: +1.5; with four times the step, +3 | No |
| 16 ways for streams instead of 32 | OLTP 10%: +0.6. CloudPhysics 40%: -0.7 | No |
| One new line in 8 enters the main queue while probation is far above its target | CloudPhysics 10%: -1.3; others within 0.1 | Yes |
| The same for stream blocks | OLTP 40%: +0.3. CloudPhysics 10%: -0.1 | No |
| Free space is filled into the main queue | OLTP 40%: +1.1. CloudPhysics 40%: +3.6 | No |
| A ghost of the main queue returns with one reference | P3 40%: -0.5 | Yes |
| Every ghost returns with one reference | P3 10%: +1.2. Zipf 1%: +0.5 | No |
| A third read in probation carries over to the main queue | P3 40%: -0.2. Recency: -0.3 | Yes |
| Only the 32 newest ghosts adapt the split | P3 10%: -0.6. CloudPhysics 1%: +0.2, 40%: +0.6 | No |

The expected cure was an adaptive stream queue, and a fixed one was better. The loss on CloudPhysics
at 10% was probably not about streams: sampling the probation queue removed it, which suggests a loop that is
larger than the cache. Textbook ARC keeps a sample by accident, as it counts the block that two
unaligned reads share as frequent.

## Read-ahead

Counting backend reads showed that read-ahead wasted up to half of them on short files. Backend reads
per block read, without the admission of writes; the miss ratio changed by at most 0.003:

| Window | Files 10% | Files 40% | CloudPhysics 10% | CloudPhysics 40% |
|---|---|---|---|---|
| No read-ahead | .599 | .352 | .855 | .724 |
| Half of the stream's length (first version) | .971 | .671 | .984 | .842 |
| The same, only after a miss | .897 | .581 | .984 | .842 |
| A quarter, after a miss | .825 | .526 | .959 | .815 |
| An eighth, after a miss (chosen) | .740 | .460 | .921 | .783 |

## Admitting destaged blocks

The full-host benchmark missed about half of its read bytes, and the guess was that uncached writes
caused much of that. In a steady state they do not: they are worth about one point. Half of the bytes
are in large requests, which are spread widely, and a short run also starts with an empty cache.

Backend reads / cache device writes, per block read, simulated. Credit means at most two admissions
for each missed block.

| Admission | Full host 10% | Full host 40% | CloudPhysics 10% | CloudPhysics 40% |
|---|---|---|---|---|
| Never | .453 / 1.74 | .277 / 1.98 | .921 / 1.02 | .783 / 1.06 |
| Always | .448 / 2.80 | .266 / 2.62 | .910 / 2.26 | .592 / 1.94 |
| Free space | .452 / 1.75 | .270 / 2.02 | .909 / 1.06 | .746 / 1.12 |
| Free space, with credit | .452 / 1.75 | .270 / 2.02 | .907 / 1.03 | .742 / 1.09 |
| Free space or a ghost, with credit (chosen) | .447 / 1.90 | .265 / 2.30 | .891 / 1.07 | .697 / 1.14 |

On real processes (`bench/performance.py full-host --duration 10 --bench-options '--warm-up 5'`, tmpfs, one
run each), the misses were 47.2% of the read bytes without admission, 43.0% when always admitting, and
41.5% with the chosen rule; the first policy had 47.5%. Most of that gain is probably a faster warm-up.
No run held the offered rate (51,000 to 59,500 of 60,000), so their CPU and latency are not comparable.

Without credit, a volume that only writes would fill the cache and then write each destaged block to
the device a second time. Destaging a block that is not resident takes 0.6 µs without admission, 1.1 to
1.5 µs with the chosen rule, and 1.8 µs if it is always admitted.

The first version looked up four blocks and then updated or admitted each in turn. An admission could
evict a later one of the four, whose update then overwrote the new block's slot. The random test found it.

## Isolation

80% of the slots are reserved for the volumes, in proportion to their paid rates. Another volume
cannot evict an entry while its owner is within its reservation and has read in the last ten
minutes. Unused reservations are free for all. Without this rule, the test in which a neighbour
reads a working set larger than the cache evicts the other volume's hot set.

The first run on real processes lost 20 points of a working set that should have fitted its reservation.
Writing the volumes at full speed had made the log grow into the cache. With a small dirty fraction
the loss is zero. So a heavy writer still shrinks all reservations, by as much as its dirty budget allows.

## CPU time

Fills and updates first yielded every 32 blocks, which is 50 to 130 µs for scattered blocks, and
concurrent tasks added up. They now take turns on one budget (`work_limiter.h`); journal/measurements/read-cache.md has
the current figures. The first version, for a full 12 GiB cache with instant I/O, in three runs:

| Operation on one scattered block | Time |
|---|---|
| Hit, including the checksum | 1.6 to 2.1 µs |
| Miss, eviction and fill | 3.7 to 4.2 µs |
| Destage of a resident block | 1.5 to 1.8 µs |
| Destage of another block | 0.8 to 0.9 µs |

Zeroing a 500 GiB volume that fills this cache took 40 ms. A lookup in the
full 2 TB index took 2.1 µs. Prefetching a set's tags and states changed a hit to 1.5 to 2.0 µs, which
is within the noise, and was dropped.
