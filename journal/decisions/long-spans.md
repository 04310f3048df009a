# Long spans

## Problem

A full host's back thread was 100% busy at 60,000 paid IOPS. A span ended after 10 s, 1 GiB, 131,072 records or a quarter of the dirty budget, so the cache absorbed 27% of a
production host's blocks (modelled). In `full-host` the budget ended spans after 0.4 s, and stripes were half full. Destage ran in a burst, and read each record from the cache device by itself.
[docs/design/spans.md](../../docs/design/spans.md) has the resulting policy.

## What the model says

These are from a block-by-block model of 30 volumes in virtual time, with an allowance of 100% and the map of 98acf307. Cores are the back thread's, at the unit costs of [back-thread](back-thread.md).

| Host | Span | Absorbed | Copies for a block | Raw bytes written for a byte | Cores |
|---|---|---|---|---|---|
| Production, 4.1 TB | 9 s, as before | 0.27 | 0.30 | 1.58 | 0.94 |
| | **55 s** | 0.37 | 0.26 | 1.37 | 0.84 |
| `full-host-large` | 2 s | 0.25 | 0.28 | 1.51 | 0.87 |
| | 4 s | 0.30 | 0.25 | 1.38 | 0.79 |
| | 12 s | 0.39 | 0.19 | 1.14 | 0.65 |
| `full-host` | 0.4 s, as before | 0.23 | 0.34 | 1.61 | 0.92 |
| | 0.7 s, at 42% of the budget | 0.26 | 0.28 | 1.48 | 0.85 |

**So the policy alone saves about a tenth.** The rest of the way to 0.7 cores has to come from the unit costs and the map.

Variants of collection, in `full-host` at 0.7 s. None was built.

| Variant | Copies | Cores |
|---|---|---|
| As it is | 0.277 | 0.847 |
| Stripes in the log's order. **A wrong guess:** I expected the hot blocks at a span's end to empty their stripes | 0.276 | 0.848 |
| The victims' age to the power 0.5; 2 | 0.268; 0.280 | 0.841; 0.851 |
| A score from each stripe's measured rate of decay | 0.273 | 0.844 |
| Separate stripes for blocks written since the checkpoint; SepBIT's classes | 0.292; 0.291 | 0.863; 0.867 |
| An allowance of 150%, at 3.46 raw bytes instead of 2.77 | 0.161 | 0.734 |

Separation loses here because it doubles the undersized stripes.

**Why copies rose from 0.23 to 0.33** between e0abf6f0 and 36adc3be: the first deferred collection up to 150% of garbage (3.7 raw bytes), and the second allows 100%. The model gives 0.34 for that
at 0.4 s, of which about 0.05 merges undersized stripes. It is the price of the space, and no defect. **Why garbage overshoots** (2.97 raw bytes against 2.75): on a saturated thread collection yields to
urgent destage, so each volume sits at its limit, which is a fifth of the allowance and 16 stripes above it. For 60 volumes those stripes are 3.9 GB beside 12.9 GB of live data, but 0.1% in production.
A smaller limit would throttle small volumes at each checkpoint, so it stays. A steady writer's destage is no longer urgent, so collection does not yield to it.

## One steady volume

`bench/cliffs.py steady-writer` writes 1,000 Zipf-distributed blocks a second for 180 s to an empty volume, so it has no collection. One run of each, at the same time on four shared CPUs:

| | Bytes sent to the backend for a byte | The back thread's µs for a write, with its idle work |
|---|---|---|
| 98acf307 | 0.98 | 33.1 |
| Spans of 60 s | 0.84 | 29.2 |

| Other single runs on four shared CPUs | Result | Target |
|---|---|---|
| `bench/cliffs.py light-writer`, together with the map's runs | 1.61 backend bytes for a byte; 5.9 at 38b6b234 | 2.5 |
| `bench/failover long-span`: the first write after the owner's death, with 650,000 dirty records | 1.13 s. A steady writer has at most 840,000 | 2 s |
| `host_memory_benchmark`: all indexes of a 2 TB host at their limits | 4.6 GB, of which the log's take 0.5 | 8 GB |

The checkpoint timer stayed at five minutes, since a light volume's checkpoint now appends a run and rewrites no leaf.

## A quarter of `full-host-large`

`bench/performance.py full-host-large --scale 0.25 --duration 20 --profile`, three alternating runs on a dedicated 32-core machine. Both are baf3bb2b, and the first has
the former spans, the order by address and serial collection. One run had 0.23 cores withheld by the hypervisor. No read was wrong.

| | Former policy | baf3bb2b |
|---|---|---|
| Paid IOPS served of 59,968 | 59,930; 55,592; 59,022 | 50,479 (withheld); 59,963; 59,893 |
| Write p99, ms | 354; 3,137; 1,334 | 6,644; 2.1; 1,283 |
| Cache device reads a second; their MB/s | 36,300 to 36,500; 374 to 398 | 28,100 to 29,500; 513 to 550 |
| Absorbed; stripe fill; copies for a block | 0.17 to 0.18; 0.44 to 0.47; 0.33 to 0.35 | 0.17; 0.43 to 0.50; 0.33 to 0.40 |
| Back thread busy | 100% | 100% |

**The log's order saves a fifth of the device's reads, and the spans gained nothing here.** At this scale the budgets hold 1.4 s, and the saturated back thread delays destage, so no writer was steady.

So saturation shortened the spans, which added to the work. Commit dbc421ed made two changes: only budgets below 4 MiB keep their reserve under a queue, and a backlog's span takes half of the budget while
a thread or a link is the limit. **Both were removed again,** because two rate scenarios regressed with them and passed without. The small volumes of `OverloadTest/HostCpu` missed a window of 0.9 in 6 of 8 seeds,
against 10 of 32 without them and 2 of 32 in the baseline. `StorageCpuOverloadTest.LargeMixedRequests*` had a window of 0.81 in one of 24.
A later [measurement](../measurements/host-time.md) suggests that they took the back thread of `full-host` from 0.93 to 0.99 down to 0.76 to 0.82, on different machines of one type. So a version that spares small volumes is worth building.

| | Served in `StormTest.FullHostKeepsItsRatesDuringCollection` (simulated; median) | Absorbed; stripe fill, in one overloaded run of the command above on a busy machine |
|---|---|---|
| 98acf307 | 0.85, of 32 seeds | |
| **Neither** | 0.90, of 3 | 0.09; 0.47 |
| The first | 0.91 | |
| The second | 0.94 | |
| Both | 0.94 | 0.17; 0.65 |

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| The setting | `destage_delay` keeps its meaning, and also ends a span after the last write. `max_destage_delay` is new, and follows `destage_delay` if only that is set | One setting of 300 s: a quiet volume's discards and overwrites of lost blocks would wait for five minutes for nothing |
| The record limit | Unchanged, so the bounds on the indexes' memory and on a failover stay. The benchmark's mix takes 37% of it in 60 s | Doubling it would give 4 KiB writers at their whole paid rate 60 s instead of 34 s, for 0.5 GB |
| The part of the budget | 42% for a steady writer. Admission delays writes from 50%, and credits up to 25% of a span in progress | More needs a larger credit, which the log must hold. A writer that outruns destage keeps 25%: with more, the credit would end in the middle of each span |
| Even destage | Rounds follow the clock, or the next span's writes if those are ahead | A least rate of 40 MB/s: volumes that start together would destage together |
| Overlapping spans | Not built. The next span grows during the present one, and a commit takes 3 ms | |

**A wrong guess:** that staying within the paid rate makes a writer steady. Under the overload of a host's CPU or cache device, small volumes with budgets of about a second then lacked their reserve:

| Seeds that miss a worst window of 0.9 | `OverloadTest/HostCpu`, small volumes | `CacheDeviceOverloadTest` |
|---|---|---|
| Before | 2 of 32 | 5 of 32 |
| 42% whenever the drives are not saturated | 6 of 8 | 9 of 16 |
| **25% also while a queue delays a budget of less than 4 s** | 2 of 12 | 1 of 12 |
| The same only below 4 MiB, and half of the budget for a backlog (see below) | 5 of 16, later 7 of 12 | 0 of 8, later 3 of 12 |

The later counts include other changes of the same day, and the cause of their rise is open. Of 16 seeds of `HostCpu`, 7 then missed with the third row, 2 without steady writers, 3 without them
below 4 MiB, and 7 with every policy of this entry disabled.

**A second wrong guess:** that a stall finds the budget as it is when a span starts. A failed storage node stalls the commit, when the span's uncredited part and the writes during its destage
are in the budget. My first rule thus broke the guarantee for budgets of 1.5 to 2.5 s, and `BudgetThatHoldsAStorageFailureCoversItAtTheEndOfASpan` fails with it. **`full-host` has 1.52 s at 60,000 paid IOPS, so it
cannot have both longer spans and that guarantee.** It keeps the guarantee there, and gets the longer spans at higher rates, where it has none.

**Also wrong:** that a snapshot started destage. It waited for the delay, which would now have been minutes. It starts a span unless both delays are equal.

## Reading the log

A shard's log interleaves about 20 volumes, with a header page for each batch, so only a busy volume's records are near each other.

| Option | Result |
|---|---|
| **Rounds in the log's order, with gaps of up to 12 pages** | Chosen. Adjacent blocks stay together, so sequential reads of the backend keep their runs |
| One scan of the log for all volumes | Not built. It would read 750 MB/s for 230, and all volumes of a shard would have to destage together, each with a stripe's buffer |
| A record of which several parts remain | It is read once if an eighth is needed. Each part took two device reads |

## A nearly full cluster

A trace of `bench/cliffs.py full-cluster` at 80% showed that the throttle was not the limit. The host's share of the free space left a budget of 5 MB, so a span had 165 blocks. Each made an undersized stripe,
25 of them forced a checkpoint of 90 ms, and commits were spaced 50 ms apart meanwhile. A round of collection read for 20 ms and only then wrote for 20 ms. So spans now take half of such a budget, with the credit
scaled down so that the dirty data has the same bound, and a round reads its next group of victims while it writes one. **Their effect was not timed on a dedicated machine**: on four shared CPUs, half-size drives gave 18% of the rate at 80% full and a write of 128 ms. Spending the throttle's credit over time was not built: the remaining garbage swings between
−20,000 and 65,000 blocks within 100 ms there, because a round's own copies lower the allowance on drives of 1.5 GB.

The collector no longer asks for the dead pages between live ones, since the client merges gaps of up to 8 pages itself. The fake store of `StripeCostTest` counts gaps of 2, as the collector did. With the client's 8,
a uniform write costs 0.17 device operations and 17.4 KB instead of 0.26 and 15.2, and 0.14 and 12.2 KB instead of 0.23 and 10.2 at an allowance of 100%. That was already so on real drives.

## `full-host-large`

Its delays are a fifth of the defaults, as before, and its sizes and load are unchanged, so the same command compares it with e0abf6f0. Spans of 12 s would need caches of 35 GB, and would overstate
the gain (0.65 modelled cores against production's 0.84). Its budgets end them after about 2.6 s, where the model gives production's 0.84 cores, at an absorption of 0.28 instead of 0.37. Larger budgets
would take the log beyond a quarter of the device, and shrink the read cache.

## What got worse

- A salvage after the loss of both copies lacks up to 108 s of a busy volume's writes and 540 s of a light one's, instead of about 15 s.
- A detach, a clone of a new snapshot and a failover have up to 1.8 spans to handle. A detach or a move takes a new lease, and so discards the stripes of a span in progress.
- A steady writer's budget covers a shorter stall of a commit: 56% of it is free instead of 93%, but never less than the guaranteed 1.5 s take. Below 1.5 s there is no guarantee, and no such limit.
- The cache device reads the gaps too: 40% more bytes in a quarter of `full-host-large`.
- Unexplained: `MoveUnderLoadTest.WritesOfMovedVolumeAndItsNeighboursContinue` has a gap of 146 or 367 ms in 2 of 20 seeds, against none of 32 before. Both seeds passed with the long spans alone, one still misses without steady writers, and none of 16 does with every policy of this entry disabled.
