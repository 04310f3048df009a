# The checksum of a block

## Problem

A block that ends in the CRC32C of its other bytes, as ext4's directory and extent blocks do, has a constant CRC32C.
Every version of it then has the same checksum, and I17 cannot see a lost write or a stale page. A log test reproduced
it: with an older version under a record's data page, `read()` returned the old contents, and replay kept the
record. A power loss between a batch's header and its data produces exactly that state in a reused segment.

## Options

| Option | Result |
|---|---|
| Seed the CRC with the block's identity or version | No effect. A CRC is linear, so the seed changes the old and the new contents' CRC by the same amount |
| A CRC of each sector, combined by a hash | Fixes whole blocks, but not data that has its own CRC within a sector, such as a database's log records |
| A CRC with another polynomial | Moves the problem to the guests that use that polynomial |
| **XXH3-64, truncated to 32 bits** | No structure in the data cancels it. 136 to 140 ns a block against 150 to 155 for ISA-L's CRC32C (Zen 5, data in the L2 cache) |

XXH3 gives up a CRC's guarantee for short bursts of errors: every error now escapes with a probability of 2^-32.
A wider checksum would cost 1.5 GB more RAM for a 2 TB read cache, which is already at 4.65 of 5 GB.

## Old data

A stored checksum has no room for a type: the log's entry, the chunk table's entry and the cache's index are
packed. Converting 9 PB at an upgrade is out of the question. So a reader tries XXH3 and then CRC32C. That doubles
the escape probability to 2^-31 and the cost of reading an old block. It does not reopen the hole: a new write
stores an XXH3, which the stale page's constant CRC does not equal. A block that 0.1.0 wrote keeps the
weakness until it is written again.

The checksums of metadata stay CRC32C. A log frame covers hashes of guest data, never the data. A storage journal
entry does contain chunk records that end in their own CRC, but a stale sector passes only if it differs from the
new one in whole records alone, with the same record index at the same offset, and records straddle sectors.
