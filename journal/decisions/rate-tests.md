# Rate tests on many seeds

## Problem

One seed decided each rate test, and all simulated objects drew from one generator, so any added message drew a new sample of every figure.
An optimization was dropped because two tests then missed ([back-thread.md](back-thread.md)). An improvement failed the deterministic expected
failures. The overload scenarios measured their reference peak with the code under test, so slower code sold lower rates and passed more easily.

On unchanged product code, many tests that passed with their one seed miss with others; see [the first baseline](#the-first-baseline).

## Decision

- **Streams.** `Simulator::create_random_stream` derives a stream from the seed and a name. Devices, each direction of a connection, processes,
  metadata clients and guests have their own. They use SplitMix64, because a fleet has a million connections and a Mersenne Twister takes 2.5 KB.
  `RandomSource` keeps the latter, so seeds that select a workload select the same one as before. An added message still shifts the queues that
  it passes, and a closed loop amplifies that, so the comparison treats old and new values as independent samples.
- **Figures.** The scenarios are in one program, and each comparison with a target is a figure. `scripts/rate_tests.py` runs one process for
  each seed. Assertions about data, commands and a scenario's setup still fail on any seed.
- **References.** `peak_iops` is the median of 15 seeds. The measured peak had ranged from 2,148 to 3,860 for saturated storage CPUs, and from
  4,537 to 8,484 for the host's CPU, and the paid rates with it. `CpuShortfallIsSharedByPaidRate` divides by its own served fraction, which now has a floor.

## The comparison

| Option | Decision |
|---|---|
| Any miss fails where the baseline has none | No. A figure that misses with 1 seed of 30 has a clean baseline of 32 seeds with a probability of 0.34, and then fails 24% of all later changes with 8 seeds |
| Only the counts of misses | No. It cannot see a deeper miss of a figure that always misses, or use the margin of one that never does |
| Fisher's exact test at the target, and 3% beyond the baseline's median and worst value | Chosen. It assumes no distribution; worst windows have long tails |
| A fixed 16 or 32 seeds | No. One seed of all scenarios takes 8 CPU-minutes. 8 seeds, and more only while p ≤ 0.25, take about half of the first |
| A level of 0.0005 | 0.0002 instead: about 50 figures vary enough to fail by chance |

Probability of a failure with a baseline of 32 seeds, from 2,000 to 20,000 synthetic trials each:

| Baseline | New code | This test | One seed |
|---|---|---|---|
| Isolated misses with 3%, 15% or 50% of the seeds | The same | 0, 0.0002, 0.0005 | 0.03, 0.15, 0.5 |
| 0.6 ± 0.08 | The same | 0.0004 | |
| 0.6 ± 0.08 | 0.55, 0.5, 0.4 | 0.06, 0.57, 1 | |
| 1.0 ± 0.03, with a target of 0.9 | 0.95, 0.90, 0.88 | 0.30, 1, 1 | 0.05, 0.5, 0.75 |
| No miss | Isolated misses with 10%, 20%, 30%, 50%, 80% | 0, 0.06, 0.41, 0.98, 1 | 0.1, 0.2, 0.3, 0.5, 0.8 |

So new isolated misses with under a quarter of the seeds are usually only reported. One seed caught those more often, but no more often than it failed for an
equally rare old miss. The first baseline has such old misses in many figures. To resolve a rarer one, record and compare with `--max-seed-count 128`.
[The review](rate-tests-review.md) added a rule for rare but deep misses.

## Old and new tests

Every test keeps its name, workload and targets, except these. Each `regression_limit` of a rate test gave way to the baseline.

| Old | New |
|---|---|
| `BackendOverloadTest.GoodputHoldsWithOtherSeed` | `OverloadTest.*/Backend`, `goodput_of_peak` |
| `StorageCpuOverloadTest.*WithOtherSeeds` | `StorageCpuOverloadTest.LargeMixedRequestsKeepTheirPaidRates` |
| `CacheDeviceOverloadTest.*WithOtherSeed` | `CacheDeviceOverloadTest.SmallVolumesKeepTheirPaidRatesBesideLargeMixedRequests` |
| `ExportOverloadTest.*WithOtherSeed` | The same name without that suffix |
| `RateControlTest.DrivesAreUtilized*WithOtherSeed` | `FleetTest.ReservationsHoldWhileOneNodeHasHalfItsSpeed/Mixed`, `utilization` |
| `WriteWeightTest.BudgetOfThreeSeconds*WithOtherSeed` | `WriteWeightTest.*WithABudgetOfThreeSeconds`, `utilization` |
| `WriteWeightTest`'s loops over two and three seeds | One seed in each run |
| `ImageCacheTest.HalfWrittenClone*`, `EqualWeights*` and its `OtherSeed` | `CloneShareTest`, with the first two names |
| `MoveUnderLoadOtherSeedTest` | `MoveUnderLoadTest.WritesRecoverAfterStalledDestageHasFilledTheBudgets` |
| `LatencyReportTest.*WithOtherSeed` | `PaidRateTest.BudgetTooSmallForSyncLatencyIsReported`, which now takes its 40 samples |
| `LongPaidRateTest` (seed 4, 14 s) and its twin of 8 s | `PaidRateTest.MixedGuestsKeepPaidRateWhileCapacityHalves`, for 14 s |
| `OversubscribedWritersKeepTheirShareInEveryWindow` (seed 70) | The same name; every seed misses, also with the old generator |
| `RandomOverloadTest.GoodputReturnsAfterFaults` | One test for each of its three workloads, with three figures before the faults and three after |
| `EXPECT_*` on rates, reports, suspensions and seals | Figures with the same limits. A strict inequality between real numbers became a weak one |

The two limits that 0a9f4732 loosened are back. `OversubscribedVolumesDegradeInProportion/Reads` has only its target of 10%, and no allowance of 20%.
`GoodputReturnsAfterFaults` no longer counts a miss before the faults as one after them. The third, of the flatten, had already been restored.

Four pinned seeds (11 and 21, 16, and 4) had each shown one rare miss before its fix. No seed keeps such a schedule when the code changes.

The tests of `tests/fleet` still have one seed, and so do the timing limits of the directed fault tests.

## What the new streams showed

Three of the other 2,190 simulation tests had depended on their schedule.

| Test | Cause | Change |
|---|---|---|
| `FencedHolderCommitsAndDeletesNothing` | The old holder's checkpoint can meet the fence first, and then staging fails too, correctly | It stages before the fence |
| `CommitsContinueUnderAVersionThatOnlyTheHolderKnows` | An old stall, with 11 of 32 seeds. Roots fall back to the older version, but a stripe goes to a group whose new version the servers cannot fetch, and waits for a manager | 32 seeds. The root's commit and the recovery are strict; the stalls are an expected failure |
| `UnreachableJoiningMemberIsEvictedDespiteAnotherBrokenLink` | An old stall, with 4 of 32 seeds. The cut-off member stays joining, and the commit waits for over 30 s, until another host's acquisition reports it. The cause was not traced | 32 seeds. The acquisition is strict; the stalls are an expected failure |

## The first baseline

It has 119 scenarios, 279 figures and 32 seeds. 61 figures of 44 scenarios miss their targets, 21 of them with every seed. No seed failed another assertion.
Of 1,000 random splits of its seeds into a baseline of 16 and new values, 6 failed any figure.

These had passed strictly with their one seed, and had no known issue:

| Scenario and figure | Seeds that miss | Worst |
|---|---|---|
| `MixedGuestsKeepPaidRateWhileCapacityHalves`, window | 6 | 0.55 |
| `OverloadTest/Backend` and `BackendWithReadBurst`, large volumes' window | 1 each | 0.83, 0.78 |
| `OverloadTest/BackendWithReadBurst`, the reported reason | 1 | |
| `ReservationsHoldOnDisksWithQuota/Writes` and `ReservationsRecoverWhenQuotaHalves/Writes`, utilization | 5, 3 | 0.84, 0.87 |
| `CpuShortfallIsSharedByPaidRate`, share | 4 | 0.89 |
| `LostRackSparesBystandersOnSlowCpus`, a shard reported as saturated before the loss | 4 | |
| `OversubscribedVolumesDegradeInProportion/Mixed`, deviation | 2 | 12% |
| `SingleVolumeWithLowestRateUsesIdleBackend` | 1 | 0.899 |

Several old regression limits were also passed only by the choice of the seed: readers that do not fit get 0.44 with the worst seed, against a limit of 0.55,
and misaligned zeroing with slow syncs 0.16, against 0.4. With a fixed reference, `OverloadTest/Backend` reaches its goodput with every seed: its misses had been
the spread of the measured peak. No seed of `GoodputReturnsAfterFaults` misses before the faults.

## A ratio outside the rate scenarios

`GrownClusterFillsItsNewDrives` required a ratio of 0.98 for each of three seeds, and the new garbage allowances made one of them 0.973. Over 40 seeds, the product of 38b6b234
missed 0.98 with 5 (median 1.023, worst 0.965), and the new one with 2 (1.015, 0.973). The test now requires a mean of 0.993 in each of three sets of eight seeds, and 0.94 for every seed.
With a normal distribution and the measured deviation of 0.022, a true mean of 0.998 fails the old test with a probability of 0.5, and the new one with 0.6.
