# Successors of the chunk backend's rate tests

Tests that are not listed changed only their backend. The [known issues](../../README.md#known-issues) list those that became expected failures.

| Old test | Successor, and what differs |
|---|---|
| `chunk/rate_control_test.cc`, `PauseTest` | `backend/rates/rate_control_test.cc`. Tenants use a stripe store. Writes have 16 KiB and cost two operations, and a simulated quota counts each 16 KiB, so that they still saturate |
| `RebuildProgressesAndFloorsHold` | It also measures the 4 s before the replacement, but utilization only after it |
| `CatchUpOfScatteredBlocksTakesOnlyItsShare` | `CatchUpTakesOnlyItsShare`, over 20 s since a unit takes over a second. The lower limit counts the sources' reads too, which halves it for the target drive; the upper one is unchanged |
| `VerySlowNodeIsEvictedInsteadOfLimitingEveryVolume` | `VerySlowNodeDoesNotLimitEveryVolume` asserts the rate. It no longer expects a suspension, since a write needs none |
| `CatchUpBetweenEquallySlowDevicesSuspendsNoNode` | The same name, without an expected failure |
| `CapacityMatchesTheRateOfWritesThatMissTheTableCache` | `busy_capacity_error` of `ReportedCapacityIsNearWhatAnOverwriterGets`, which now writes 16 KiB for 50 s at a paid rate that fits |
| `QueryOfAWholeVolumeIsExactAndLeavesANeighbourItsRate` | `BlockStatusOfAWholeVolumeLeavesANeighbourItsRate`. It does not check the ranges |
| `ColdCloneKeepsItsRateOnANearlySoldBackend`, `ColdCloneAndItsNeighbourKeepTheirRates`, `ColdCloneWithoutASpareShare*` | `ReaderWithAnUncachedMapKeepsItsRateOnANearlySoldBackend`, on a plain volume, and `HalfWrittenCloneGetsTheShareOfAPlainVolume`. No test measures a clone's reads with an uncached map |
| `ColdCloneReadsConcurrentlyFromIdleDevices*`, `ImageCopyPreservesBlocksWhileItsListingIsPaced` | None: there is no separate pacer of queries, and no copy |
| `WriterOfUncopiedBlocksKeepsItsRateDuringAnImageCopy` | `WriterKeepsItsRateWhileItsImageIsCreated` |
| `BlockStatusOfAClone*`, `ShortBlockStatusOfAStripedImage*` | No map page is cached, so the neighbour has half the paid rate for the same load |
| `*DiscardsPartsOfChunks`, `*DiscardsOfPartialChunks` | Renamed |
| `PaidRateTest`, `PaidRateMissTest`, `MoveUnderLoadMissTest` | A write costs 1.5 operations instead of 3. The last two are `LongPaidRateTest` and `MoveUnderLoadOtherSeedTest`, the second without its expected failure |
| `SlowRequestTest.*WaitsForBackend` | They use a stored block, since the map answers for an unwritten one |
| `StorageCpuOverloadTest` | The window is an expected failure without a limit. A new limit of 0.9 applies to the mean |
| `WriteWeightTest` | Writes of 16 KiB, with drives and caches scaled to the same rates and seconds of budget. The small budget asserts the drives' utilization instead of the goodput |
| `FleetTest.Remirroring*` | A failover needs the roots, so a long `destage_delay`, larger caches and slow drives keep the data dirty instead of a partition |
| `StorageRackLossStallsNoWrite` | 16 servers, so that the survivors can hold 8+3 |
| `FullStorageNodeRestartsAndCatchesUp` | Records of units instead of chunks |
| `MissedTargetIsReported` | A slower cache, since the old one no longer missed the target |
