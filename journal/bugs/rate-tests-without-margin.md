# Rate simulations missed their targets with some schedules (partly fixed)

Any change shifts the simulations' schedules, and several rate tests then failed. Traces of each pacer and drive, in steps of 100 ms, showed
that most misses had one origin: maintenance reserves four times a paid rate, which nobody has sold. All figures are simulated.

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

## Open

These miss with some seeds. Those that pass with the default seed keep their strict assertions. The backend's goodput, the export, the cache device, both utilizations, the latency report and the
equal weights have a second test with a seed that misses, as an expected failure.

| Test | Worst value | Cause |
|---|---|---|
| `OverloadTest/Backend`, goodput of 0.9 | 0.85, as before; about 3 of 5 seeds | The drives are saturated, half by merges. The reference is the better of two seconds, and ranges from 6,000 to 8,200 |
| `CacheDeviceOverloadTest` | 0.59, with 1 of 29 seeds | Collection at a zero price delays small budgets' commits, probably in the host's thread |
| `TenantsKeepTheirPaidRatesBesideLargeReadsOfAnExport` | 0.86 | Not traced |
| `GoodputReturnsAfterFaults` | One case of three | Its goodput is 0.35 of the peak, and writers with 10 paid IOPS can stop |
| `OversubscribedVolumesDegradeInProportion/Reads` | Shares differ by 16% | Not traced |
| `RebuildProgresses*`, `ReservationsHoldWhileOneNodeHasHalfItsSpeed/Mixed`, `WeightTest` | 0.84; just below 0.9; 11% | Not traced |
| `EqualWeightsGetEqualRates*` | 1.96 | The seed chooses the drives, and a reader pays the prices of those that it uses |
| `SpareCapacityFollowsWeightsWithABudgetOfThreeSeconds` | A utilization of 0.83 with seed 7, which passed before | Not traced |
| `BudgetTooSmallForSyncLatencyIsReported` | The report recurs over 5 s after the slow syncs, with 5 of 14 seeds | Not traced |
