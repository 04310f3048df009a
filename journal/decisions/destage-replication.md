# Host fan-out against chain replication for destage

## Problem

The host encrypts and sends each destaged block three times. A chain would send it once, and move the
other two transfers to the storage nodes.

The chain is in commit 6e47350, behind `kUsesChainReplication`. The host sends one message for each set
of replicas. A member forwards it while it writes, and replies when both have finished. The head rotates
with the batch number. After an error or 1 s, the host writes to each replica itself.

## Measurements

Two hosts with 2 GiB caches and four storage nodes, all on tmpfs and 20 cores, on a machine with a load
average of 45 to 60. The hosts did not poll, so their CPU time is work. The design changed every 0.5 or
1 s within one run.

| Run | Figure | Fan-out (kept) | Chain |
|---|---|---|---|
| Full host at rate 0.4, both hosts loaded, 4 intervals each | Cores of both hosts | 5.31 to 5.55 | 5.00 |
| | Cores of the storage nodes | 1.91 to 2.13 | 2.81 |
| | All cores | 7.22 to 7.68 | 7.81 |
| | Mean round, ms | 6.2 to 9.6 | 8.5 and 9.4 |
| | Storage commits a second, two syncs each | 3,081 to 3,325 | 6,033 |
| | Messages that a host sends a second | about 2,170 | 2,015 |
| Four closed-loop writers of 256 KiB, 6 intervals each | Destaged MiB/s | 691 to 708 | 432 |
| | Mean round, ms | 22 to 23 | 36 |
| | Owner's cores for each GiB/s written | 4.4 | 3.2 |
| | All cores for each GiB/s written | 9.7 | 9.4 |
| Full host at rate 1, overloaded, 6 intervals each | Mean round, ms | 31 to 57 | 90 and 102 |

A range covers the other variants of the same run, which all used fan-out, and both hosts.

The expectation was a large saving on the host. It is 27% for large writes, but only about 7% on the
full-host profile. Fan-out puts all of a round's extents for one shard in one message, whereas a chain
can combine only extents with the same three replicas. The storage nodes therefore receive nearly three
times as many messages, at different times, and commit twice as often. With hundreds of storage nodes
neither design combines much, so that difference would shrink (not measured).

## Failures

With the chain, the backend's random fault test passes. Two directed tests fail in their setup, since
they block a link in order to keep a write from one replica, and a chain takes another route.

A chain cannot tell which member is slow. The host needs that to have a shard evicted, so the fan-out
code has to remain as the fallback, and a paused node stalls a round for up to 1 s before the detection
starts. Storage nodes must also accept writes from each other.

## Choice

Fan-out. The chain uses no less CPU in total, has 38% less throughput with one round in flight, and adds
a second write path. It would pay if a host's network link were the limit.
