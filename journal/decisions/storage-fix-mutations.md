# Which storage tests fail without their fix

Some tests of the storage fixes had been written after the fix and never seen failing. Each fix below was
disabled in a temporary build, and every listed test then failed.

| Disabled | Tests |
|---|---|
| The evidence for erasing a replica | `DrainCopiesBlocksThat*`, `StoppedNodeKeepsOnly*` |
| Inventories after a restore; new shard ids | `GroupsThatMovedAfter*` for each, `DevicesThatWereReplacedAfter*` for the first |
| Splitting a failed read | `DataSectorOfOnlySource*` |
| Merging returning holders | `LateReplica*`, `DeviceThatWasAbsent*` |
| Marks in a manager's memory; the limit of the poll period | `RunningManagerDetects*`; `StoredMarksDoNot*` |
| Erasing markers after journal damage | `CorruptJournalEntryTest` |
| Separate permits for comparisons | `ReadsAfterRestartDoNot*` |
| Failing a device without reads | `NodeIsReplacedWithoutAny*` |
| Writes ahead of the map | `WriteUnderMapThat*` |
| Other managers' polls | `NodeIsSuspendedOnlyIf*` |
| Critical health; recognizing a dead sector | `BlockWithoutIntactReplica*`; `SectorThatNoWrite*` |
| Hints of deletions; their confirmation | `DeletionDoesNotWait*`; `UnconfirmedRecent*` |
| Refusing polls before registration | `NodeWhoseRegistration*` |
| Releasing an empty, or an old, retained node | `RetainedNodeThatReturnsEmpty*`; `UnmergedShardIsRetained*` |
| Early table writes; the short journal; borrowed records | `BlockTablesLeave*`; `JournalOfOverwrites*`; `DiscardThatJoins*` |
| Missing blocks; reclaiming at a start | `RestartedReplicasServe*`; `RestartDoesNotForget*` |
| The pass for discards; the file system's capacity | `EvictedFullNode*`; `DrainDoesNotFillFileSystem*` |

`ReadsAfterRestartDoNotWaitForRebuild` passed at first. Its restarted node had the newer block itself, so it did not
have to copy anything. The peers now have that block. The pytest tests and those of the manager and of
`TenantRateTest` were not checked.
