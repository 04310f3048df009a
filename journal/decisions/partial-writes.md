# Partial writes, holes and block status

## Problem

The log stores whole 4 KiB blocks, so a write that covers part of a block first reads the rest.
99.9% of the writes of the CloudPhysics trace are of this kind. `bench/wide.py` showed three gaps:
sequential misaligned writes gained nothing from queue depth, every partial write to unwritten space
made a backend round trip, and `qemu-img map` of 16,384 extents took 16.4 s (nbdkit: 0.3 s).

## Changes, each on top of the previous one

Three alternating runs on tmpfs, 20 cores, one shard per node, fio jobs of 0.3 s. Other work kept the
machine busy: aligned 4 KiB writes at depth 1, which no change affects, ranged from 3,200 to 9,900
IOPS. So only factors of two or more mean anything.

| Change | Operation | Before | After |
|---|---|---|---|
| An edge read waits only for earlier writes of that block, not for all that overlap the request | Sequential misaligned 4 KiB, unwritten, depth 32, IOPS | 1,771 / 3,656 / 6,800 | 15,691 / 18,422 / 19,522 |
| | Sequential misaligned 64 KiB, cold, depth 32, IOPS | 1,728 / 1,707 / 2,653 | 2,899 / 3,699 / 3,875 |
| `HoleCache`: a read of zeroes fetches the allocation map of its 64 MiB | Random 512 B, unwritten, depth 1, IOPS | 1,558 / 1,834 / 2,904 | 4,930 / 6,249 / 6,977 |
| | Sequential misaligned 4 KiB, unwritten, depth 1, IOPS | 1,838 / 2,601 / 2,748 | 2,412 / 5,498 / 6,860 |
| Block status reuses the last 64 MiB map, and `REQ_ONE` starts at 128 KiB instead of 4 MiB | `qemu-img map` of 1,024 extents, ms | 932 / 1,490 / 965 | 208 / 132 / 123 |

Caching single zero blocks was the first idea. It cannot help writes: the block that was read is the
one that the write is about to fill. The neighbouring blocks are what the next write needs.

## What failed

**One backend read across short dirty extents** (commit f3f9304). A read over alternating dirty
blocks makes one backend read for each gap, so spanning them looked certain to win. Cold 256 KiB
reads over such a range went from 988 / 1,028 / 1,208 to 918 / 753 / 813 a second, and the cluster's
CPU time from 0.26 / 0.29 / 0.22 s to 0.25 / 0.28 / 0.34 s. The separate reads probably share their
packets already, and the span moves twice the data. It was removed.

**`REQ_ONE` scanning the whole range** was a wrong suspicion: the search already grew from 4 MiB.
The cost was one backend round trip for each query.

## Built later

A partial write to a cold block that holds data still waited for one backend read.
[partial-records.md](partial-records.md) describes an attempt to remove that.

## Large requests

Writes of 32 MiB were half as fast as writes of 1 MiB. jemalloc purges a freed buffer of 8 MiB or
more at once, so the host took one page fault for every block. `oversize_threshold:0` cut the faults
for 768 MiB from 197,000 to between 41,000 and 49,000, and raised the rate from 181 / 166 to
262 / 210 MB/s (two runs on 12 overloaded cores, which also set `background_thread`; without that,
220 MB/s). It costs memory until the pages decay: 231 MiB resident after the run instead of 60.
