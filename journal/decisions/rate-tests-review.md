# Review of the replaced tests

A second reader (a model), who wrote none of the changes, compared the [rate tests on many seeds](rate-tests.md) with those of 38b6b234,
and then read every other test that has changed since that commit.

## Limits and workloads of the rate tests

Every scenario, assertion and target has a successor, and the mapping in [rate-tests.md](rate-tests.md#old-and-new-tests) is complete. The workloads are
the same, except that the overload scenarios sell a part of a constant peak, and that `MixedGuestsKeepPaidRateWhileCapacityHalves` runs for 14 s.

Both limits that 0a9f4732 loosened are restored. A miss before the faults of `GoodputReturnsAfterFaults` is a figure of its own, without a miss in the baseline.
`OversubscribedVolumesDegradeInProportion/Reads` has the target of 10% again, but the product misses it with 8 of 32 seeds, so it remains an expected failure.

## Injected regressions

Both test programs were built from the product code of 38b6b234, with these mutations in `src/qos`, one active at a time. Each old test that
failed passes without its mutation. Values in parentheses are the baseline's. A dagger marks a figure that missed its target with every seed before.

| Mutation | Scenario and figure | Old test | New test |
|---|---|---|---|
| Every second weight of 1, 2, 4 counts 25% more | `WeightTest/0` and `/1`, deviation | Both fail: 0.15 | Both fail: medians 0.13 (0.05), 0.15 (0.01) |
| The same | `WriteWeightTest.SpareCapacityFollowsWeights` | Fails: 0.85 | Fails: 0.85 (0.99) |
| 70% of map lookups are reserved | `ReaderWithAnUncachedMap*` | Fails: 0.884 | Fails: 0.886 (1.03) |
| The same | `CloneKeepsItsRateForReadsThatAlternate*` | Fails: 0.890 | **Passed** at 0.92 (1.17). Fails since change 1 below |
| A quota is paced 6% too low | `ReservationsRecoverWhenQuotaHalves/Writes`, utilization | Fails: 0.88 | Fails: 17 of 32 seeds miss (3) |
| The same | `ReservationsHoldOnDisksWithQuota/Writes` | Passes | Fails: 14 of 16 (5 of 32) |
| A quota needs 5 matching cycles, not 2 | `ReservationsHoldWhileAQuotaIsLearned` † | Fails: 0.32 | Fails: 0.37 (0.70) |
| The reported capacity is 20% higher | `ReportedCapacityIsNear*`, error † | Fails: 0.66 | Fails: 0.68 (0.45) |
| The protective window is 4 times as large | `OverloadTest/CacheDevice`, latency | Fails: 10.7 ms | Fails: 10.8 ms (3.8) |
| 16 times as large | `OverloadTest/HostCpuWithReads`, latency | Fails: 55 ms | Fails: 55 ms (4.2) |
| Rebuilds reserve twice their share | `CatchUpTakesOnlyItsShare` | Fails: 0.137 | Fails: 0.110 (0.053) |
| Half of their share | The same, work share | Fails: 0.067 | Fails: 3 of 8 (0) |
| The dirty reserve admits 30% of the paid rate | `WritersKeepPaidRateWhileStorageNodeDies` | Fails: 0.86 | Fails: 8 of 16 (0) |
| A saturated shard's limit is 70%, or 40% | `CpuShortfallIsSharedByPaidRate` | Both pass | Both fail: served 0.20, 0.15 (0.23) |
| `ReservationMonitor` reports no pressure | `*HostLink*/Reads`, `*StorageLinks*/Reads` | Both fail: 0.26, 0.10 | Both fail: 0.28 (1.35), 0.09 (1.00) |
| The same, with every eighth seed | `*StorageLinks*/Reads` | Fails if its seed is one of them | **Passed** with 4 of 32 seeds at 0.1. Fails since change 2 below |
| Reservations are 20% lower | `B12CopiesLeaveAnotherVolumeItsPaidRate` | Fails: 0.82 | Fails: 0.82 (1.00) |
| The same | `TenantsKeepTheirPaidRatesBesideLargeReadsOfAnExport` | Fails: 0.88 | Passes: 2 of 32 (3), median 1.02 (0.99) |
| Reservations are 8% lower | `MixedGuestsKeepPaidRateWhileCapacityHalves` | Seed 4 fails: 0.69. Seed 1 passes | Passes: 9 of 32 (6), median 0.95 (0.96) |

In the last two rows the distribution hardly changes: the old tests failed because the mutation drew a new sample. The last mutation is
thus caught by no new test that was run.

Both tests passed in these further pairs: reservations 8% lower in `OversubscribedWritersKeep*` and `RandomReaderKeepsItsRate*`; 20% lower in
`OversubscribedVolumesDegradeInProportion/Mixed` and `LostRackSparesBystandersOnSlowCpus`; the fourfold window in `OverloadTest/HostCpu`; and the limit of 70% in
`HostServesThePaidRatesThatItHasAccepted`. Where an old test passed, its successor was otherwise not run. That includes five mutations that failed none of the
one to three old tests tried: half of the reserved overhead, half of destage's peak rate, a dirty reserve of 80%, and rebuilds at 1.15 and 4 times their share.
No mutation failed an old test of `MoveUnderLoadTest`, `BackendReadOverloadTest` or `StorageCpuOverloadTest`. None was run on `RandomOverloadTest` or `CloneShareTest`.

## All figures, by resampling

The baseline's values of each figure were shifted until their median was at the old test's limit, where the old test fails with half of all seeds. The limit
is the `regression_limit`, or else the target. The new test then failed in at least 90 of 100 trials for 201 of 210 figures. The other 69 are conditions and
counts, or have their median at or beyond that limit already.

| Figure | Seeds of the baseline that miss | Trials that fail |
|---|---|---|
| `EqualWeightsGetEqualRatesOnUnequalStorageShards` | 15 | 0% |
| `ReservationsHoldOnDisksWithQuota/Writes`, utilization | 5 | 10% |
| `GoodputReturnsAfterFaults/32`, large volumes after the faults | 10 | 11% |
| `ReservationsHoldWhileOneNodeHasHalfItsSpeed/Mixed` and `/Reads`, utilization | 3, 1 | 42%, 85% |
| `ReservationsRecoverWhenQuotaHalves/Writes`, utilization | 3 | 63% |
| `TenantsKeepTheirPaidRatesBesideLargeReadsOfAnExport` | 3 | 64% |
| `CpuShortfallIsSharedByPaidRate`, share | 4 | 66% |
| `SingleVolumeWithLowestRateUsesIdleBackend` | 1 | 84% |
| `ReportedCapacityIsNearWhatAnOverwriterGets`, error | 32 | 88% |

Only the first four are below the old test's 50%. Their shifts are under 3%, except for the third, whose values range from 0 to 1.18.

## Two changes of the checker

1. A scenario ended after 8 seeds without a miss, even if a figure had lost its whole margin. It now continues while significantly more values than in the
   baseline are within 3% of the target. The verdict's rule is unchanged.
2. Rare misses passed at any depth. Now two *collapses* fail: values that miss by a factor of 2, and by more than the range of a baseline without misses. One
   collapse runs all 32 seeds. The rule covers 142 figures.

| Seeds with a value of 0 | One seed | Before | Now |
|---|---|---|---|
| 3% | 0.03 | 0 | 0.13 |
| 10% | 0.1 | 0.002 | 0.54 |
| 20% | 0.2 | 0.07 | 0.82 |
| 30% | 0.3 | 0.38 | 0.95 |

No value of the baseline is a collapse against its other 31 seeds. Of 1,000 random splits into two halves, 3 fail with either checker. Failing for one collapse was
rejected, because 32 seeds cannot exclude an old defect that affects 1 in 50. Conditions and counts are exempt, because `reports_reason` already misses with 1 of 32 seeds.

## Remaining gaps

- A new miss with under 30% of the seeds is less likely to fail than with one seed, unless it is a collapse or the other values have moved too. With 20% it fails with a
  probability of 0.07. This includes rare false seals and suspensions, which are counts.
- `peak_iops` no longer follows faster code. Until it is raised, the overload scenarios sell less than their stated fraction of the capacity.
- `GoodputReturnsAfterFaults/22` has a median of 0 for the small volumes after the faults, so that figure cannot regress.
- `CatchUpTakesOnlyItsShare` and `RebuildProgressesAndReservationsHold` pass only because their volumes have no root, as their predecessors did;
  see [the side effect on the rebuild's share](../bugs/intact-stripe-reported-as-lost.md#a-side-effect-on-the-rebuilds-share).

## Other changed tests

This part is from reading alone. Tests that were only extended, moved or adapted to a signature or a format version are omitted.

| Test | Verdict |
|---|---|
| `RootRedundancyTest`, two tests | **Weaker in one assertion each.** A stall failed with the one seed; now 18 and 12 of 32 seeds may stall, where 11 and 4 do. The stalls are old defects of the product. The other assertions now hold for 32 seeds |
| `ReadCacheTest.DestageRoundAndLongFillAreDividedIntoShortSteps` | **Weaker:** at least 64 events instead of 128, because a step grew from 4 to 16 blocks. The limit had been derived from the product's constant, and is a literal since this review |
| `StripeDestageTest.DetachCollectsTheGarbage` | **A smaller workload,** a quarter of the blocks instead of a third, because a detach now keeps much garbage. `RetainedGarbageTest` requires the old limit once the cluster needs the space |
| `EarlierReleaseTest.ResumedOrDeletedCreationLeavesNoOrphan` | **Reversed** with the behaviour: such indexes are now kept and reported, which is the cost of keeping a removed manifest's data. Its successor requires that exactly they are reported |
| `FaultInjector::register_empty_duplicate` | **Fewer faults:** none on a storage node while another one is damaged. That combination broke the injector's own model of one missing copy. The oracles are unchanged |
| `GrownClusterFillsItsNewDrives` | As strict for a shift: at a true mean of 1.00 both versions fail with a probability of 0.45, at 0.99 the old with 0.69 and the new with 0.96, and at 1.01 with 0.24 and 0.04 (normal distribution, deviation 0.022). **One seed may now reach 0.94** instead of 0.98, which 38b6b234 missed too |
| Migration aborts | As strict. The simulated operator forces its aborts, which gives the old behaviour; so only directed tests cover the new refusal. One of them now connects a client first |
| `VhostUserSessionTest`, order of repeated requests | Another order of completions, which virtio permits. The last write's data is now checked too |
| `FencedHolderCommitsAndDeletesNothing` | As strict for commits and deletions. It no longer requires that a fenced holder can stage, which nothing promises |
| `LogLivenessTest.SealDoesNotWaitForIndex`, `SnapshotTest.DetachedVolumeWithABacklogNeedsNoHost` | As strict. Their setups now ensure a record in the fragment |
| `BlockDeviceTest` | Stricter: it no longer skips a device with Write Zeroes, and counts the discarded sectors |
| `SpaceTrackerTest.FullRackEndsAdmission*` | As exact, for the new allowances |
| `SweepTest`, `ConfirmedSweepTest` | Stricter: a manager without the methods confirms nothing |
| `CollectionWaitsForCpuTimeOnly*` | Deleted with `CollectionThrottle` |
| `KeptWitnessTest`, `EncryptionEndsOnAHostThatReportsOnlyItsPlaintext`, `test_previous_manager.py` | Deleted with the fallbacks for running programs of 4020294. The stored data of that release is still tested |
| `PreviousReleaseTest` | Deleted, since no rolling upgrade from 4020294 is supported. It was an expected failure |
| `RepeatedGuestWriteTest` (two), `EveryDeletionKeepsTheDataOfARemovedManifest`, `IdleHostAdmitsOnlyWhatFits*`, the reader beside a cut-off source, the abort beside a crashed destination, the revocation of a majority | Expected failures that became strict |
| The simulator's devices, links and metadata store | The same faults and probabilities, from separate streams |
