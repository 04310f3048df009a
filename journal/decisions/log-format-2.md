# Write log format 2

## Problem

A write that was corrupt on both crashed hosts [reverted](../bugs/corrupt-log-tail.md), because replay could not tell corrupt from torn.
The format had to change once, and also make room for root anchors, encryption keys, snapshots, packed headers and a read cache in place.

## Telling torn from corrupt

Sectors are atomic, so a torn sector has exactly its earlier contents. Replay has to recognize those.

| Option | Cost | Result |
|---|---|---|
| A stamp and a checksum inside each sector | 1.6%, and a copy of every block, which the log now shares with the mirror's send | Rejected. A data page is no longer the block, so a read cache in place would need the displaced 64 bytes of each block: a second read, or 32 GB for 2 TB |
| Zero or stamp each segment before every use | Twice the writes | Rejected |
| Read each segment before every use | As many reads as writes, and a hung sector stops the log | Rejected for now. The format allows it |
| A hash of each sector's earlier contents, in the batch header (chosen) | 32 bytes a block, in the header's page; 8 hashes; 4 bytes of memory a sector | Data pages stay plain |

Only the last was built. The writer knows the earlier contents because it wrote them. A segment that it does not remember is stamped once,
in the background, so a 2 TB or sparse device is never formatted as a whole, and space from the read cache needs no special case.
A corrupt header hides whose records it had. The checkpoint therefore names the process that wrote it, and only fragments of that process lose their proof.

## Measurements

`append_benchmark` on a mapped tmpfs file, 400,000 appends of 4 KiB, alternating, on a busy shared machine:

| | p50, ns | p99, ns |
|---|---|---|
| Version 1 | 1,692, 1,733, 1,603 | 2,303, 2,483, 1,973 |
| Version 2 | 3,576, 3,496, 3,395 | 7,331, 7,471, 7,752 |

That includes the second write of the header page, which only a mapping needs. The parts were not measured separately.

`log_benchmark` on a new tmpfs file without a mapping, so it includes the stamping pass and its page faults. Two alternating runs on otherwise idle CPUs:

| Workload | Version 1 | Version 2 |
|---|---|---|
| The first 5,000 records of 4 KiB, at depth 1, records/s | 234,000, 315,000 | 100,000, 76,000 |
| 70,000 records/s, p99 in µs | 37, 37 | 37, 41 |
| Records of 256 KiB at depth 32, records/s | 10,700, 13,900 | 8,100, 5,600 |
| 8 GiB of new space, 4 KiB at depth 1,024, records/s | 485,000, 674,000 | 455,000, 323,000 |

While tests saturated the same CPUs, one run at 70,000 records/s had a p50 of 30 ms, against 7 µs with version 1. No real drive was measured.

## What failed

- **Completing batches in order.** A torn batch would then end the acknowledged records, even if a later header is corrupt. But one hung write
  stopped the whole stream, and three tests of sealed tails depend on the other slot. It works once [a late batch's headers are written again](../bugs/corrupt-log-tail.md#a-corrupt-header-after-an-unwritten-batch).
- **Stamping before the log opens.** A host with a device of 16 MB/s started in 1.9 s instead of 0.1 s.
- **Stamping unannounced.** On saturated devices a stream waited for its next segment, and 10 fragments were sealed. That wait now counts as a backlog.

## Packed headers

At 60,000 paid IOPS a guest write has 9.4 KB, and the log makes 1.86 commits for it. Cache bytes for a guest byte, by count:

| Header | Two copies | Headers | Left for fills, of 2.8 |
|---|---|---|---|
| A page | 2 | 0.81 | None |
| A sector | 2 | 0.10 | 0.70, against 0.93 for fills and updates today |

So positions and sizes are in sectors. One sector holds the header of four 4 KiB records, or of one with 10 blocks. The device interface
still takes whole pages, so this release writes and accepts only those. A read cache in place must also store or read back its segments' fingerprints,
or each reuse would be stamped.

## Other fields

| Field | Choice |
|---|---|
| Checksum function | Each entry names it. A read returns XXH3 even for a record of 0.1.0, so no CRC reaches a new record |
| Key id | 32 bits in each entry and on the wire. An index slot grew from 16 to 20 bytes |
| Anchor | In the trim entry itself, so neither is durable without the other. A checkpoint spends 16 more bytes only on a volume that has one |

## Three suspected bugs

| Suspicion | Result |
|---|---|
| After a restart, the log gets space that the saved read cache is still releasing | Possible if the saved index is older than the log, as after a lost erasure. Opening now waits for the release. No overwritten record was observed |
| A resend splits records up to the limit of uncommitted ones, and blocked pieces then exceed it | Real, with early discards: ordinary admission stays at 2,047. The split now counts them |
| A closed connection's write takes effect late if an open connection also has one | Not a bug, by reading only. Both commit only if the volume returns to this host, where later requests wait for the closed write (I11) |
