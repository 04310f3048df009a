# Read misses on the back thread

## Problem

One guest's scan raised its neighbours' read p99 from a few milliseconds to between 39 and 79. A 1 MiB read of aged data is up to 256 calls, and the thread started all
calls of all reads as they arrived. Reads were also a quarter of the thread's time outside the kernel.

These are the shares of one profile of `full-host` at commit 38b6b234, on a busy machine whose hypervisor makes wake-ups expensive.

| Work | Percent |
|---|---|
| Sends, of which 9 wake the receiver on loopback | 26 |
| Reads: lookup, start, response and their RPC | 22 |
| TLS | 13 |
| Verifying and encoding stripes | 8 |
| Checkpoints; commits; starting stripe writes; staging and collection | 6; 5; 3; 3 |
| Receives and polls | 5 |
| The allocator, the loop and the rest | 9 |

No function of the read path had more than 1.2%. Stripes stream through the processor's caches between two reads, so a read costs about as much as the lines that it touches.

## The queue

| Option | Result |
|---|---|
| A window of calls in flight for each thread | Not built. Behind slow drives it would hold back the backlog from which they compute prices, and a paused drive would fill it |
| **A limit on the calls that start between two polls**, divided by paid rate | The thread handles all responses after each poll, so it paces itself, and reads that wait for a drive do not count |

The limit alone did not help beside a scan of contiguous data, whose few calls queue megabytes of responses in the connections. Pieces above 32 KiB now use
the connection of small writes, whose responses are otherwise empty. That of collection's reads would have delayed them by its backlog, and a fifth would add a quarter to the connections.

The tenant has 5,000 paid IOPS and offers 1,000 requests a second. The scan has 20,000, and reads 1 MiB at depth 16. Latencies are the tenant's read p50 / p99 in ms, from one run of 2 s each.

| Scan | Busy machine: 38b6b234 | The limit alone | Dedicated machine: both changes | Its IOPS there at depth 32 | The scan's MB/s |
|---|---|---|---|---|---|
| None | 1.5 / 20 | 0.9 / 14 | 0.47 / 1.1 | 70,657 | |
| Aged data | 16 / 126 | 1.7 / 11 | 0.95 / 1.7 | 16,844 | 446 |
| Aged data, 500 paid IOPS | 1.3 / 27 | 2.4 / 12 | 0.95 / 1.9 | 38,120 | 366 |
| Contiguous data | 23 / 113 | 4.9 / 65 | 0.65 / 2.0 | 44,213 | 991 |

A neighbour's reads above 32 KiB still share their connection with the scan. If the storage nodes' CPUs are slower than the thread, a backlog still forms in their sockets.

## Less work for a read

A piece was three coroutines, two more in the RPC client and two timers. It is now one coroutine and one pooled call object. Its first wait ends at the response or at
a tick of 10 ms that all reads share, and only then does it create the timers for its hedge and its timeout, with the same deadlines as before. The request message is reused.
The clock is read three times in the piece instead of about thirty, most of which searched the group for congestion although no drive had a price. A read of one block with a cached leaf takes
8 frames on the back thread instead of 16, so it is not yet one object.

The times of reads are medians of three alternating runs on four CPUs of a busy machine, so the first gain is within their range.

| Change | Its own gain |
|---|---|
| The above, with a hash index of the stripe table and inline vectors | User time for a cold 4 KiB read at depth 64: 18.1 (17.5 to 23.9) to 15.3 µs (12.1 to 19.9). For 1 MiB of aged data: 1,460 to 1,180 µs |
| The queue and the varints below, together | 15.3 to 13.5 µs, and 1,180 to 1,040. **The kernel's time for 1 MiB rose from 490 to 700 µs**, because a batch of 32 calls shares fewer sends |
| Varints without a branch on their length | Decoding and encoding a fragmented leaf: 12.2 to 6.9 µs, 11.9 to 8.5 and 12.5 to 9.5 for three kinds of leaf, on a busy machine. One run of the old code took 8.5 for the first |
| A confirmation asks `k` drives, and the others after a denial or 5 ms | 8 calls instead of 11 for a stripe, and 1 instead of 3 for a replicated one. A silent drive delays a commit by 5 ms until it is suspected |

## What remains

A full host is still limited by this thread. One profile of `full-host-large --scale 0.25` with all of the above and the garbage allowances, on a busy machine, is as flat as
the first: sends 28%, reads 19% although most now need a leaf too, TLS 12%, commits 7%, encoding 6% and checkpoints 5%. The two profiles are of different scenarios, so
they do not show the gain. The changes of this entry were not timed by themselves on a full host. From their shares, they save about a tenth of the thread, where
0.7 cores at 60,000 needs half. Sends, ciphers, encoding and receives alone are half of the profile, so the rest must come from fewer bytes and calls, which means longer
spans, or from other cores ([back-threads](back-threads.md)).

## Not built

| Idea | Why |
|---|---|
| An index within a cached leaf | A lookup takes 1.6 µs. A version of a leaf gets an estimated three lookups before a checkpoint or an eviction ends it, and the index would cost two |
| One vectored call for each drive | Calls to a server within one poll already share a send. With 300 servers, few reads have a drive in common |
| Confirm a stripe only at the commit that adds it, or accept a recent acknowledgement instead | An estimated 2% of the thread with spans of 0.3 s, and nothing with those of a production cache. Both change the commit protocol |
| Cache the decoded groups and the connections by drive | 1.4% of the profile, for a copy that every change of the table must invalidate |
