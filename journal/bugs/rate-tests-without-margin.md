# Rate simulations missed their targets with some schedules (partly fixed)

Any change shifts the simulations' schedules, and several rate tests then failed. Traces of each pacer and drive, in steps of 100 ms, showed
that most misses had one origin: maintenance reserves four times a paid rate, which nobody has sold. All figures are simulated.
The tests with a second seed have since given way to [a baseline of many seeds](../decisions/rate-tests.md).

| Symptom | Cause | Fix |
|---|---|---|
| A reader fell to 0.6 when two flattens began to write | Their copies are maintenance. The backlog raised the divisor to 1.41 within 0.2 s, although maintenance has yielded at 1.045 | While over a tenth of the traffic is overhead, the divisor stays at 1.045 for 0.5 s |
| Writers stalled on saturated storage CPUs | A CPU or a link has no divisor, so maintenance kept its whole reservation, and commits queued behind its units | `PathMonitor`: on a queued path, maintenance has an eighth of it while its volume's urgent destage writes |
| A writer with a small budget stopped for up to 1.5 s | At 20 to 40 commits a second, it reached the limit of 56 undersized stripes early in one large merge | The last 30 commits below a limit are spaced while a step runs |

The earlier guess for the flatten, that the reader's deadlines were too late, was wrong.

| Worst window, seeds 1 to 5 | Before | After |
|---|---|---|
| `FlattenRateTest` | 0.89 to 0.92 | 1.00 |
| `StorageCpuOverloadTest` | 0.27 to 0.61 | 1.03 to 1.09 |
| `MisalignedZeroingKeepsItsRate` | 0.88 to 1.00 | 0.99 to 1.01 |
| `WriterKeepsItsRateInAPartitionAtSector63` | 0.69 to 0.88 | 0.77 to 0.99 |
| `OverloadTest/HostCpu`, large volumes | 0.37 to 0.47 | 0.38 to 0.90 |

That build let destage pause for 200 ms before maintenance resumed. With the final 70 ms, `StorageCpuOverloadTest` gave 1.08 to 1.11 for four seeds, and
`GoodputReturnsAfterFaults` missed one of its three cases in each of four schedules, against two with 200 ms and one or two without these changes.
Seeds 7 and 8 were not used while fixing. Of about 130 rate tests, two failed with one of them: `EqualWeightsGetEqualRates*`, as before, and the new test of large export reads.

**Cost.** `OverloadTest/Backend` delivers 6,080 to 6,350 paid I/Os a second with seeds 1 to 4. Before, its ratios and the peaks of a nearly equal build imply
5,680 to 6,990 for seeds 1 to 5, with a mean that is 3% higher. Other fixes lie between these builds too. A commit, also a snapshot's, can wait up to 1.5 s
during a step that would soon have stopped it. Real overload of a host's back thread can count as a queued path, which was not compared with the old build.

## Tried and dropped

| Change | Result |
|---|---|
| Maintenance starts at a quarter of its reservation and grows for 2 s | The flatten got 1.01, but commits waited for it: windows of 0.12 and 0.32 |
| The divisor waits whenever any overhead exists | `PausedStorageNodeSuspendsNoOtherNode` failed with 4 of 6 seeds |
| Writes raise the latency price only if their transit is delayed | `Backend`'s mean goodput rose from 0.90 to 0.93, but `BudgetTooSmall*` failed with all 6 seeds and `BudgetBelowOneSecond*` fell from 0.66 to 0.48 |
| The latency price decays faster without delays | No gain beside the spaced commits, and `BudgetTooSmall*` failed with 2 of 6 |
| Maintenance also yields to a queue in its own thread | `HostCpu` rose to about 0.8, but the deferred work kept the latency high 2 s after the overload, with 4 to 6 of 6 seeds |
| It does not yield above 90% of the dirty budget | `StorageCpuOverloadTest` fell back to 0.12 to 0.65 |
| Spacing in proportion to the step's age | Misaligned zeroing got 0.83 |
| Parts of 128 KiB on a queued path | `StorageCpuOverloadTest` got 0.25 to 0.42, and `HostCpu`'s small volumes 0.68 |

## The overloaded backend

Its small volumes made 25 commits a second of three blocks each, and its large ones were held at their paid rates. Their budgets hold about 0.4 s of the paid rate, and on a
saturated backend 86% of such a budget was the reserve for a node's failure, which it cannot cover anyway. That reserve now shrinks between 1 s and 0.5 s of the paid rate.
It stays behind a queue in a thread or on a link: there it absorbs the stalls of collection, and `StorageCpuOverloadTest` fell to 0.67 and less without it.

| `OverloadTest/Backend` | Goodput, seeds 1 to 4 | Of the peak | Seeds that miss |
|---|---|---|---|
| Before | 6,120 to 6,410 | 0.85 to 0.95 | 3 of 4 |
| Steady at 56% of the budget | 6,480 to 7,260 | 0.87 to 1.04, mean 0.98 | 1 of 20; 12 were not used for tuning |
| At 70% | 6,480 to 7,190 | 0.89 to 1.06 | 2 of 16, one by a window of 0.88 |

The remaining spread is the reference's. Its volumes merge at the same time, so one second delivers 5,300 to 9,700, and its first sample precedes any collection of garbage.

| Tried and dropped | Result |
|---|---|
| At least 150 ms between the commits of a writer below its paid rate | Half as many commits and the same goodput, since admission was the limit. With the fix it changed nothing |
| A smaller reserve for every budget | The ratio rose to 1.0 only because the peak fell, and budgets of 3 s used 0.81 of the drives |
| Collection is deferred while the drives have a price | 3% more goodput |
| Merges start at 20 undersized stripes instead of 8 | 4% more goodput, but windows of 0.35 to 0.7 |
| Spans of half or three quarters of a small budget | `HostCpu`'s windows stayed at 0.24 to 0.55 |

`StorageCpuOverloadTest` still missed with 2 of 8 seeds. Maintenance stopped yielding after 70 ms without a write of destage, but behind a queue the update of the root
takes longer than that. Four merges then queued 0.7 s of work ahead of every commit. With 400 ms its worst window is 0.98 to 1.34 for 16 seeds, of which 8 were new.
`GoodputReturnsAfterFaults` missed two of its three cases with that, in one schedule.

In `HostCpu`, no commit waits for a limit. All volumes merge at once for 2 s, and a commit of 111 blocks then takes up to 380 ms of the shared thread instead of 85.

`backend_latency` recurred for a writer that got its paid rate. It is now reported only below that rate, and `LatencyReportTest` passes.

## Small budgets with other seeds

| Test, seeds 1 to 16 | Values | Declaration |
|---|---|---|
| `BudgetBelowOneSecond*`, worst window | 1.15, 0.31, 0.62, 1.00, 0.43, 0.37, 0.52, 0.61, 0.37, 0.57, 0.48, 0.39, 1.38, 0.50, 1.29, 1.20 | Five reach 0.9, so it is no longer deterministic |
| `*WithABudgetOfThreeSeconds`, worst share | 0.74, 0.78, 0.73, 0.83, 0.87, 0.72, 0.71, 0.73, 0.74, 0.73, 0.86, 0.88, 0.71, 0.902, 0.75, 0.82 | It stays deterministic. Seeds 11 and 14 miss the utilization, with 0.76 and 0.82 |

Before the smaller reserve, the first test gave 0.56, 0.56 and 0.61 with seeds 2 to 4, so its worst case is probably lower now.

## Open

These miss with some seeds. Those that pass with the default seed keep their strict assertions. The backend's goodput, the export, the cache device, both utilizations and the
equal weights have a second test with a seed that misses, as an expected failure.

| Test | Worst value | Cause |
|---|---|---|
| `OverloadTest/Backend`, goodput of 0.9 | 0.87, with 1 of 20 seeds | See above |
| `CacheDeviceOverloadTest` | 0.59, with 1 of 29 seeds | Collection at a zero price delays small budgets' commits, probably in the host's thread |
| `TenantsKeepTheirPaidRatesBesideLargeReadsOfAnExport` | 0.86 | Not traced |
| `GoodputReturnsAfterFaults` | One case of three | Its goodput is 0.35 of the peak, and writers with 10 paid IOPS can stop |
| `OversubscribedVolumesDegradeInProportion/Reads` | Shares differ by 16% | Not traced |
| `RebuildProgresses*`, `ReservationsHoldWhileOneNodeHasHalfItsSpeed/Mixed`, `WeightTest` | 0.84; just below 0.9; 11% | Not traced |
| `EqualWeightsGetEqualRates*` | 1.96 | The seed chooses the drives, and a reader pays the prices of those that it uses |
| `SpareCapacityFollowsWeightsWithABudgetOfThreeSeconds` | A utilization of 0.83 with seed 7, which passed before | Not traced |
