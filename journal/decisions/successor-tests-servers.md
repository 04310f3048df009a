# Decision: the successors of the chunk backend's tests

The successors are in `tests/simulation/backend/servers`. Most keep their name, with "drive" for "device" and "server"
for "node" or "shard". `AbsentGroupTest`, `DiscardedMapRestoreTest` and `FullBackendTest` run on stripes under their
own names. The tests of rates and images are listed with those topics.

| Old suite | Successor | Differences |
|---|---|---|
| `AbsentDeviceTest`, `MostlyAbsentDeviceTest`, `ReplicaRollbackTest` | `ExchangedDriveTest`, `RemountTest` | A volume's reads fail as a whole, not block by block. `SupersededDrives*` reads only after `node abandon` |
| `CorruptJournalEntryTest` | `LostFrameFailsTheDrive*`, `CorruptEndOfOneDrivesLog*` | |
| `AcceptedLossTest`, `InterruptedResetTest` | `AbandonedDriveTest` | **Weaker:** a volume whose root is lost stays refused. `AcceptedLossEndsWaitOfRecovery` expects that too |
| `CapacityTest`, `FullStorageTest` | `DriveCapacityTest`, `FullStripeClusterTest` | A full rack stops admission, where chunks continued with two copies. The drives are larger |
| `DiscardTest` | `DiscardsOfALargeThinVolume*`, `RolledBackDiscardShowsNoOldData` | The other cases concern records and block tables |
| `DataRetentionTest`, `RebuiltBadBlockTest`, `UnreadableSectorTest`, `TornBlockTest` | `DamagedDriveTest`, `AnyOneDamagedMetadataPage*`, `DiscardedMapRestoreTest`, `SweepTest` | **Weaker:** a lost stripe blocks a drain until its blocks are overwritten |
| `InvariantsTest` | `CompletedWriteIsSynced`, `WriteWaitsForASecondServer`, `UnitServiceTest`, `ExchangedDriveTest`, `DamagedDriveTest` | A late write cannot replace an immutable unit |
| `OperationsTest`, `HungDeviceTest`, `RecoveryProgressTest`, `SlowDeviceDuringRebuild*` | `ServerFailureTest`, `SlowSourceTest`, `GroupControllerTest`, `LeastRedundantUnitsAreRebuiltFirst*` | A server that only a host or only the manager cannot reach is not replaced. A failed drive keeps the health `degraded` until its removal |
| `PartitionTest`, `PartialPartitionTest`, `HostPauseTest`, `SlowLinkTest` | `ServerPartitionTest`, `SuspensionTest` | The limit after a host's pause is 2 s, not 1 s. The slow link test counts sent bytes, since repair connections still close at 128 KiB/s |
| `ShardMonitorTest`, `SlowShardTest` | `SuspensionMonitorTest` | A lasting high latency replaces the rule of `DeviceThatLimitsFloors*` |
| `ReplicaPlannerTest` | `GroupPlannerTest`, `GroupTableTest` | |
| `RandomSeedsTest`, `RandomFaultsTest`, `BackendCoverageTest` | `RandomServerFaultsTest` | 16 seeds in each mode, not 40 |

## Without a successor

| Old suite | Reason |
|---|---|
| `BatchSequencerTest`, `ChunkStoreTest`, `BadBlockReporterTest`, `DeviceLayoutTest` | Nothing is overwritten in place. `DeviceStoreModelTest` covers crashes |
| `CompletedWritesTest`, `LatestCommitTest`, `ShardDevicesTest`, `GroupHoldersTest` | Anchored roots and drive ids replace high-water marks and device histories |
| `WritePathTest` | Servers forward no write. `ConcurrentUnitsShareSyncs*` covers commit rounds |
| `PausedNodeTest` | An allocation query reads the volume's map |
| `SeedsThatFoundBugsPass` | Its seeds reproduce only on the deleted code |

## Changed tests of stripes

- `RemountOfRebuiltNodes*` required health `ok` on disks that no rule can tell from replacements. `RemountTest`
  gives them their mount points, and requires that no block is lost.
- `StripeKnownIssuesTest` is replaced by directed tests of [its causes](../bugs/successor-test-findings.md).
- `TwoEmptiedReplicas*` expects one waiting group, not two. `AnyOneDamagedMetadataPage*` skips preallocated zero pages.
- `RootRandomFaultsTest` permits no abandonment. `replace_failed_drives` needs two damaged metadata pages on that drive.
