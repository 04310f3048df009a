# Destage's margin: several rounds in flight, and what limited it besides

## Problem

One sequential writer beyond its dirty budget got 442 to 462 MB/s, and on the full host the busiest volume's backlog from
the prefill lasted into the measurement. The suspected cause was that a volume had one round in flight, whose steps are
serial: plan, read the log, write, update the read cache, mark. That was one cause of four. Temporary counters on the back
thread (prices, message sizes, forwarded bytes, round times) found the others.

## Two rounds in flight

A replica takes every batch below one that it has seen for completed or abandoned. It drops queued writes and joins zero
ranges on that ground, also in the background, from the versions on its device.

| Option | Assessment |
|---|---|
| Each request names the oldest pending batch | Not built. Background compaction has only the stored versions, so the device format would change too |
| Rounds of 64 MiB | Not built. The steps stay serial, and admission becomes coarse |
| Overlapping calls that every layer keeps in order | Not built. The clone, the gate and the read cache all yield inside a write, so each would need a queue |
| **Disjoint rounds, as parts of one batch** | No change of the protocol or of a layer |

A batch already reaches a replica as many messages, in any order and at any time. A write that has no block in common with
any earlier part of the batch, completed or not, is therefore indistinguishable from the rest of one large batch, and
`BatchSequencer` gives it the same number. Any other write waits until the batch has ended. So one batch is still in flight,
and each block has one content for each version (I14, I15).

`Destager` starts a round only when it is disjoint from those in flight, so their order does not matter to any layer. Rounds
are planned in order from the latest contents, so a block never moves backwards. Records are marked in order, and not
after a failed round (I13). A round that was planned before a cut holds only records before it, and a later one passes the
gate as before (I18). A volume has at most four rounds, and a shard six beyond one for each volume.

In 30% of the random seeds a round has 2 to 8 I/Os. 3,000 seeds pipelined 16,649 rounds, of which 15,436 joined a batch and
600 waited for one. None had a round behind a failed one, so `FullBackendTest` scripts that.

## Measurements

Zen 3, tmpfs, single runs under `perf`. The first two rows ran on one machine and the third on another.

| Version | `sequential`, MB/s | Back thread busy | Storage node busy |
|---|---|---|---|
| Before | 442 | | |
| Pipelined rounds alone | 366 | 59% | 21% |
| And the three changes below | 723 | 46% | 61% |

**Pipelining alone was slower.** The third change was a trial patch of what the rate controller now does. The three were not timed separately on Zen 3; the evidence for each is a counter.

| Cause | Evidence | Change |
|---|---|---|
| The volume compared its latency with the budget of one round, took its own queue for a threat to its paid rate, and raised the latency price against itself | 326 MB/s on Zen 5, which is exactly the paid rate, at a price of 5 to 82 while the shards asked for 0.1 to 2 | The budget counts all rounds in flight. The price on Zen 3 is now 0.4 to 0.8 |
| One fetch that took 200 ms, as during a prefill, ended forwarding between two nodes for 30 s | The cipher's time showed two copies of each byte: 1.6 ns a byte on the back thread. That fetches failed is inferred; it was counted only on Zen 5 | A pair that has worked is avoided for 0.5 s. One copy, and 0.64 ns a byte |
| The latency price kept rising after it had removed all spare traffic | Prices of 10^11 to 10^15 after a prefill, where 0.1 has no effect | It stops where 1% of spare rate is left, at about 230 here |

At 723 MB/s no thread is saturated: the shard is 42% busy. The shards' prices are positive, so the likely limit is the
busiest storage node. A round has only four chunks for six nodes, and the source of a round's data sends it twice.
More rounds in flight and a balanced choice of sources were not tried.

## The full host

| Rate | Shards busy | Back thread | Storage nodes |
|---|---|---|---|
| 1, pipelined rounds alone | 62 to 74% | 81% | 53 to 62% |
| 1, with the three changes | | 78% | 60 to 96% |
| 1.5, before | 76 to 83% | 86% | 78 to 86% |
| 1.5, with them | 65 to 85% | 92% | 76 to 85% |

Busy is the share of samples outside polling, which is a lower bound. At 1.5 times the rate the backlog was 2.8 s before and
1.3 s after, in one run each, and 0.9 s in an earlier run without `perf`. **It still does not hold.** The back thread saturates first, and
the other two are close. So no work was moved from the shards to it. On the shards, cache updates take 2 to 3% of a core and
rounds 0.6%; they copy and checksum nothing else while the data is in memory.

The back thread's cost is copies that forwarding should have saved. The latency price is positive throughout at this load, so the
pacer releases a round a few pieces at a time. 305 rounds a second became 7,300 messages instead of 1,800, most of them
below the 64 KiB of a fetch, and the host sent 2.1 copies of each byte. A periodic round now collects its pieces for up
to 50 ms. On a loaded Zen 5 machine that gave 7 to 9 messages for each round instead of 24, and 1.3 to 1.6 copies. Its
effect on Zen 3 was not timed, and the table does not include it. Volumes with a backlog still send each release at once, which
at 1.5 times the rate made 13,000 messages a second. Collecting those too is the next step; it needs the rate controller's
tests to agree.

## 64 storage nodes

`storage-width` with a working set of 1 GiB, on a Zen 5 machine with a load average of 100. The two versions ran at the same
time. CPU time in µs for each write, as 4 nodes / 64 nodes:

| Version | Host | Its back thread | Storage nodes |
|---|---|---|---|
| Send interval of 48 ms | 74 / 73 | 17.6 / 26.4 | 51 / 96 |
| **200 ms, and the lookup cache** | 74 / 69 | 17.6 / 22.9 | 52 / 83 |
| The same in a second run | 74 / 88 | 17.1 / 30.7 | 52 / 102 |
| Beside it, without forwarding (not kept) | 84 / 85 | 22.3 / 30.1 | 45 / 77 |

Messages fell from 4,100 to 2,300 a second. The host's target of 20% more was met in both runs, and **the storage nodes' 50% is missed**, at 61 to 97%.
Their profile is flat: 64 processes each wake with cold processor caches. An earlier attempt with a longer interval had
changed nothing, probably because a round that waited that long made the next one follow within 5 ms, which counted as a backlog.
`Destager` now says when a round is periodic. The price is that data stays dirty for up to about 0.6 s with 64 shards or more.

A direct-mapped cache in front of the chunk index, and a bit for each group's marker, lowered those lookups from 3.2 to 4.6% of
a storage node's samples on Zen 5 to about 2% on Zen 3. That is too little to show in the table.
