# Review of the successor tests

A model that wrote none of the changes compared the tests of c3570fb with those of 1600d41e, by reading. It ran only
`AbandonedDriveTest`. **No changed check was found to accept wrong data, but many successors are weaker in availability
and rates.** Where the table says "product", the test follows a weaker behavior.

## Equal or stricter

- The history checker is only extended. `ErrorChecker` permits a missing root only where it permits a lost group.
- `RandomScenarioTest` also checks every unit and a final deletion. `ModelVolume` no longer permits any read error.
- `RootRandomFaultsTest` and `replace_failed_drives` permit fewer operator actions.
- Rollbacks, torn writes and unreadable sectors still require the right data or an error. Two stale reads that were
  expected failures are now refused.
- The host tests keep their assertions with `set_units_reachable` and larger drives. The changed value in
  `TrimPointOfReturningCopy*` is that of an unacknowledged write, and all three reads must agree.
- The upgrade tests, the clones of deleted images, and the real-process tests that are not listed below.

## Weaker

| Test | Why |
|---|---|
| `AcceptedLossTest`, `InterruptedResetTest` | They abandoned drives with old data, and their successors only empty ones. **Restored** by `AbandonmentOfRolledBackDrivesServesNoOldData` |
| `AcceptedLossEndsWaitOfRecovery`, `test_destroyed_storage.py` | Product: without its root, a volume's acknowledged writes in an intact log are neither served nor salvaged. These tests assert that, and none is an expected failure |
| `verify_abandonment` | Product: a volume whose root or map is lost need not destage. No coverage probe requires that one is not exempt |
| Four `ExchangedDriveTest`s, `UnreadableSectorOfTheOnlySource*`, `ReplicaThatLostPowerDuringRebuild*` | Product: they run `node abandon`, where chunks recovered without an operator |
| `ExchangedDriveTest` | Most checks of an unreadable volume accept a timeout or any error, instead of `kRefused` |
| `RandomServerFaultsTest` | 16 seeds instead of 40. The exchanges always change the mount point, which reveals them. No fault precedes the first healthy state, and no volume is a clone |
| `RandomScenarioTest` | 200 seeds replace 200 on chunks and 100 on stripes |
| `DamagedCacheTest`, `RareStripeSeedTest`, `SeedsThatFoundBugsPass` | Deleted with their schedules |
| `TheyCountOnceALostKeeperIsRemoved`, `DiscardedMapRestoreTest` | Each gained a wait of 20 s |
| `LiftKeepsTheDataAndTheCommands*`, `HealthIsOkAfterRestarts*` | New exemptions: a creation may fail, and two problems are ignored |
| `ImageFromARolledBackEtcd*`, `LiftServesNothingFromOutdatedDrives*` | Product: the command times out instead of being refused |
| `DrainWaitsWhileCommandsDependOnTheNode` | Product: the drain ends only after the silent nodes return |
| `StorageNodeListsAndChangesOnlyItsOwnGroups*` | Product: a storage node may read every unit |
| `I18CutIsExactWhile*`, `StorageRackLossStallsNoWrite`, `HostPauseBetween*` | Eight times the cache, 16 servers, and 2 s instead of 1 s |
| `ReadmittedNodeThatIsStillSlow*`, `FirstWriteMovesVolume*` | Now expected failures: up to 23 s instead of 3 s, and 13 ms instead of 10 ms |
| `OverloadTest/HostCpu` | Expected failures down to a goodput of 0.45 (was 0.8) and a window of 0.1 (was 0.9) |
| `StorageCpuOverloadTest` | The worst window may be 0 (was 0.9 and 0.5). Only the mean over 5 s is bounded |
| `rate_control_test.cc`, `tenant_rate_test.cc`, the overload seeds | New expected failures: windows of 0.45 and 0.6, utilization of 0.5, and two of three seeds |
| `ReportedCapacityIsNear*` | The error may be 0.9 instead of 0.09 |
| `FleetTest` | Wider limits: restart 235 s (140 s), boot ratios 2.6 and 5 (1.8 and 3.4), re-mirroring 700 s (180 s) and a busy fraction of 0.15 (0.65) |

## Without a successor

- `DiscardsThatFreeNothingAreBounded` and `RoundThatSucceedsAfterRefusedOneFreesNoRecord`.
- The creation of an image in a full cluster, and a clone's read rate with an uncached map.
- `DevicesThatWereReplacedAfterRestoredMapStillCount`: no directed test was found that restores a table from before the
  replacement of every drive.
- `BlockWithoutIntactReplicaIsCriticalAndBlocksNoRemoval`: a lost stripe now blocks the drain.

## Access control

Reading the changes of `src/rpc` and `src/manager/control` found no way to write with a reader capability, or to use
another host's. A reader's dependent counts as current unless the server knows a later version. The record of an
ended snapshot export is deleted after about 12 s. A storage node that misses those polls, or restarts later, therefore accepts
that host's old capability for all data of the volume and its ancestors, later writes included. This was not reproduced.

## Not checked

The bodies of the old capacity, full storage, discard, operations, partition, torn block, write path and recovery
progress tests, and of the unit tests in `src/backend/chunk`. Salvage tests were compared by name only. Also not checked:
the fuzz targets, the fleet's scenario code, and the new tests of snapshots, clones, root leases and the conversion.

## Changes after this review

The authors restored both seed counts, to 40 and 300. Seed 29 of the server faults then failed, and the [product was fixed](group-retirement.md).
`RemirroringOf*` gained an expected failure for its bystanders' p99 (2.03 times, against 2). `LostWriteOfFirstReleaseIsDetected` was ported to the
conversion. No second reader has checked these.
