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
supplies the bits that the tag omits. A set also has 224 ghosts of 16 bits and a 32-byte header.
Keeping checksums on the device instead would cost a second read per hit, or unaligned blocks.

Sixteen consecutive blocks share a set and a tag, so one search serves them, and they are adjacent
on the device when they are filled into free space. Ways are striped over the device. When the log
takes space, each set loses its highest ways and nothing moves.

Measured with jemalloc, for a 2 TB device with all 366,210,928 slots full: 3.854 GB by the index's
own count (0.193%), 3.97 GB resident for the whole process, and 46 MB when empty. A very small device
loses one set to the budget: a 4 MiB device uses two thirds of its cache space.

## Checksums do not detect races

The first idea was to let the checksum reject a slot that was reused during its read. But every
block that ends with its own CRC32C has the same CRC32C, and guests do write self-checksummed
blocks. So a write to a slot marks the reads in flight there, and the checksum guards only against
the device. All blocks in the cache's tests have equal checksums. The random test fails if that
marking, the invalidation of fills (I19) or the wait in `set_start_offset` is removed.

## Policy

ARC's lists need two links per entry, which do not fit. The policy is S3-FIFO within each set, with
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

The chosen policy beats ARC in 5 of the 9 public cases and loses in 4. Most of the loss comes from
never promoting sequential streams, which these traces read again. With stream detection off (and a
6% minimum), CloudPhysics improved to .861 at 10% and .763 at 40%, and P3 to .262 at 40%. Detection
stays, since it drives read-ahead and keeps scans out of the ghosts. Promoting a stream on its second
pass is the next thing to try.

## Isolation

80% of the slots are reserved for the volumes, in proportion to their paid rates. Another volume
cannot evict an entry while its owner is within its reservation and has read in the last ten
minutes. Unused reservations are free for all. Without this rule, the test in which a neighbour
reads a working set larger than the cache evicts the other volume's hot set.

## CPU time

For a full 12 GiB cache, with a device and backend that complete at once, on a busy machine, three
runs:

| Operation on one scattered block | Time |
|---|---|
| Hit, including the checksum | 1.6 to 2.1 µs |
| Miss, eviction and fill | 3.7 to 4.2 µs |
| Destage of a resident block | 1.5 to 1.8 µs |
| Destage of another block | 0.8 to 0.9 µs |

Zeroing a 500 GiB volume that fills this cache takes 40 ms, in steps of about 50 µs. A lookup in the
full 2 TB index took 2.1 µs. Prefetching a set's tags and states changed a hit to 1.5 to 2.0 µs, which
is within the noise, and was dropped.
