# Telling a slow storage node from an overloaded one

## Problem

A paused or slow node must cost a read less than 300 ms and must be evicted within seconds. The same
symptoms appear when the backend is merely saturated, and there both remedies add load.

## Setup

Four storage nodes limited to 4,000 IOPS each, on tmpfs. A throwaway client offered 20,000 reads/s
of 30 chunks for 3 s, and 300 written extents/s. With perfect balance the reads drain in 3.75 s. The
machine had a load average of 40 to 110. Each row has three runs and includes the rows above it.

| Change | Time to drain, s | Slowest write, ms | Wrong suspensions |
|---|---|---|---|
| Hedge after four times the average latency, at most 120 ms | 7.1 to 11.9 | 6,100 to 11,100 | 5 in these six runs |
| Hedge only if the shard is silent or four times slower than the fastest | 7.7 to 10.9 | 6,700 to 10,500 | |
| A budget of 3% for the second rule; at most 64 device reads in flight; reads count as work in the shard's speed | 6.8 to 11.5 | 126 to 145 | 0 |
| Prefer the replica with fewer outstanding reads | 4.7 to 5.3 | 113 to 145 | 0 |

The first client with the third row's storage nodes took 7.7 to 8.1 s, with writes below 152 ms. So
the storage change alone ended the write stalls and the suspensions.

The wrong guess was that hedging caused the long drain. Limiting it made two of three runs slower:
a hash had sent most reads to a few shards, and hedging was the only load balancing.

## Eviction

In a closed loop the whole backlog collects at the busiest shard, so its latency can be many times
that of the others while nothing is wrong with it. A host's report alone therefore does not suspend a
shard that has a backlog and a normal device time for each operation. With three clients offering
20 times the write capacity, batches took 2.1 s and no shard was suspended.

A shard without a backlog that a host reports is suspended, which covers a partition between the two.
The suspension is stored in the map, so that another manager does not readmit the shard at once.

With real processes and 15,000 extents/s, SIGSTOP of a node delayed destage by 1.56 s and reads by at
most 127 ms. SIGKILL delayed destage by 1.28 s, most of it waiting for a timeout that a refused
connection does not need; two failed polls now suffice for that case.
