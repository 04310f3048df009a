# The load generator

## Problem

The target is a write p99 of 200 µs, with Zipf offsets. The generator must add only a few
microseconds, and must judge every read although the hottest block of a volume takes about 8% of its
requests and is often being written while it is read.

## Client library

The guess was that libnbd would be too slow, because it takes a lock per call and sends the header
and the payload separately. Against a polling in-memory server on a Unix socket, 4 KiB writes at
depth 1, one run each:

| Client | p50 | p99 |
|---|---|---|
| One `send` and a spinning `recv` | 10.7 µs | 30.6 µs |
| The generator, with libnbd and `ppoll` | 11.8 µs | 31.1 µs |

One microsecond does not justify a second NBD client, and an independent client also tests the
server's conformance. At 150,000 requests/s on 8 threads the scheduling lag was 1.0 to 1.8 µs at p50
and 6.5 to 12.7 µs at p90. Its p99 of 90 to 144 µs was measured at a load average of 12 from other
work, so it is not known how much of that is the generator's.

## Verifying overlapping requests

None of the rejected options was built.

| Option | Assessment |
|---|---|
| Never overlap requests to a block | Serializes the hot blocks, which changes the arrivals and hides the server's races |
| Skip blocks with a write in flight | Leaves unchecked the reads that are most likely to be wrong |
| Accept any version above a lower bound per block | While one slow write is in flight, it accepts every version since that write |
| Keep the last completed write and the writes in flight when it started | Exact. 8 bytes per block, and a shared list for the few blocks with concurrent writes. Chosen |

NBD allows a read to see part of a concurrent write, so such a block has its own counter. Counting
it as wrong would fail correct servers, and ignoring it would hide a broken promise of twinblk.

## Large requests between small ones

The generator's own lag had a p99 of about 60 µs on Zen 3, against a target of 200 for the whole
write. One thread generated a 256 KiB write at its arrival time and copied it to guest memory, copied
and verified a large read on its completion, and called `ppoll` on all eventfds in between.

Now data is generated in guest memory up to 8 requests ahead and verified there afterwards, two blocks
at a time. Write numbers are assigned ahead, which is sound because a volume sends in order. A read's
permitted versions are fixed when it completes, so verifying it later gives the same verdict. The
used index filters the eventfds to poll. Taking completions from the index alone was rejected, because
it would hide the server's signalling from the latency.

## Overload

A queue of delayed arrivals would grow for as long as a server stalls, and dropping them would
improve the percentiles of a failing server. Arrival times depend only on the seed, so each volume
generates its next arrival when the previous one is sent. The backlog is then just a timestamp in
the past.
