# Fewer commits and sends do not double a host's rate

## Problem

A host should serve 120,000 paid IOPS at 80 / 200 / 1,000 µs on the [emulated drive](emulated-drive.md). The guess was that device
operations and sends were the limit, so that batching them would suffice. **It was wrong. No variant below was kept, and the target is missed.**

All figures precede block encryption and the work on the back thread. Two hosts with one shard each mirror to each other, so
20,000 paid IOPS stand for a host's 60,000. That shard has all 30 volumes instead of 10, which overstates the cost of polling rings.
Runs measure 3 s, with caches of 1 to 2 GiB and six storage nodes.

## Roofline

At 120,000 a shard gets 22,400 guest writes a second. That allows 45 µs for each, with one mirrored write and the mix's reads, or 29 µs
at a utilization of 65%. One profile of a saturated shard at 35,900 paid IOPS, on a shared machine, gives 50 µs:

| Work | µs for each guest write |
|---|---|
| twinblk's own code. The largest function is `SplitRing::read_chain`, with 1.4; the next has 0.4 | 20.1 |
| Kernel: sends 6.9, receives 2.5, guest notification 1.3 | 12.2 |
| Clock reads, which include the busy loop of the drive's CPU charge | 5.5 |
| libc, mostly copies | 4.0 |
| TLS cipher | 3.5 |
| Checksums and sector fingerprints | 3.1 |
| Allocator | 1.2 |

The queue had already batched that run to 0.79 device writes and 0.51 sends for each guest write. Without any send or device operation,
37 µs would remain. So the target needs less bookkeeping throughout, or about five shards.

## Variants

They were switches in one temporary binary. Each row is three runs of 4 KiB writes in µs, on a dedicated 32-core machine that ran two clusters at once.
The hypervisor withheld 1 to 22 CPU seconds from each round, and a variant always had the same position in its round.

| At 20,000 paid IOPS | p50 | p99 | Device writes for a write | Cache bytes for a byte |
|---|---|---|---|---|
| Unchanged | 262, 183, 193 | 3,604, 1,335, 1,114 | 2.19 to 2.41 | 3.33 to 3.44 |
| A: an own record waits up to 20 µs to share a mirrored record's commit | 297, 272, 254 | 1,720, 2,179, 1,655 | 1.86 to 2.07 | 3.21 to 3.27 |
| A, and the drive's completions first | 256, 195, 174 | 3,572, 3,031, 2,589 | 1.92 to 2.28 | 3.24 to 3.35 |
| That, and B: one round of commits and sends in each iteration instead of two | 283, 166, 193 | 4,948, 1,638, 1,319 | 1.79 to 2.17 | 3.15 to 3.31 |
| One commit in flight | 270, 224, 168 | 5,505, 1,409, 1,794 | 1.85 to 2.20 | 3.18 to 3.33 |
| Idle polling for 60 µs instead of 500 | 315, 889, 344 | 2,294, 7,864, 3,490 | 1.24 to 2.02 | 2.94 to 3.28 |

The shard was 89 to 99% busy in all of them.

| p50 | 30,000, emulated | 12,000, loop device |
|---|---|---|
| Unchanged | 700, 610, 326 | 291, 295, 258 |
| A | | 243, 342, 247 |
| C: keep polling when requests arrive in batches | 991, 897, 672 | |
| A and C | 774, 987, 549 | 319, 283, 258 |
| A and B, with C on the emulated drive | 1,180, 758, 909 | 346, 295, 219 |

- **A** should have been free, because an own record also waits for its mirror. It saves about a seventh of the device writes and 4% of the bytes,
  but the median rose in all three pairs at 20,000.
- **Background turns of at most 30 µs** instead of 600 cut a saturated shard from 39,700 to 27,400 paid IOPS, in one run each with B, C and a wait of 30 µs. Large
  requests and destage run in those turns, so a shorter turn needs more turns too.
- **Shorter polling** at a tenth of the rate takes a shard from 0.83 to 0.39 cores, which would meet a budget of 1.5 for a host. But the p50
  rises from 98 to 106 to 188 to 213. The shard's work there is 0.15 cores.

Not built: packed headers, separate segments for mirrored records, acknowledgements on reverse traffic, and link-time or profile-guided optimization.
The flat profile favours the last.

## The regression after 200f777

It was not bisected. The history has one candidate: since a08ac4f4, each synced write to a mapped tmpfs file calls `fstat` to detect a
[truncation](../bugs/k5-truncated-mapped-cache.md), and log format 2 makes two such writes for each commit. Neither happens on a drive. Their cost was not measured.
