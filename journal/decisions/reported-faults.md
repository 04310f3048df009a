# Faults reported for other systems, as tests

Users and developers of replicated block stores (1 to 7) and of block caches (8 to 15) reported these
faults. Each is a question for this design. The summaries are second-hand, from excerpts of the
reports, and the link of 14 was built from a message id. twinblk passed all of the tests unchanged.

Tests without a suite name are new, in `tests/simulation/host/overlapping_faults_test.cc`.

| | Report | Fault | Tests |
|---|---|---|---|
| 1 | [NBS 7070](https://github.com/ydb-platform/nbs/issues/7070) | A retried write arrived after a newer one and replaced it | `AppendThatArrivesAfterNewerWriteDoesNotReplaceIt`; for the backend `InvariantsTest.I14LateWritesDoNotReplaceNewerDataOrDiscards`; for NBD `NbdServerTest.NewConnectionWaitsForUnreadWritesOfClosedConnection` |
| 2 | [NBS 2421](https://github.com/ydb-platform/nbs/issues/2421) | Replicas diverged because a guest modified the buffer of a write in progress | `NbdServerTest.WriteInProgressDoesNotChangeWithMemoryOfClient` (new); `CopyServiceTest.MalformedRecordIsRejected` |
| 3 | [NBS 3](https://github.com/ydb-platform/nbs/issues/3) | All writes stopped for 30 s or longer when one replica did not answer | `MirrorFailureTest.WritesResumeWithin300MsAndBacklogRegainsTwoCopies` and `StorageFailureTest.WritesDoNotStallAndReadsStallUnder300Ms`, both with `Pause` |
| 4 | [DRBD 145](https://github.com/LINBIT/drbd/issues/145) | A node rejoined, forgot what it had missed, and became primary | `MirrorThatRejoinsAndTakesOverAtOnceServesWritesThatItMissed` |
| 5 | [Longhorn 7425](https://github.com/longhorn/longhorn/issues/7425) | Recovery preferred partly rebuilt replicas to complete ones | `CrashDuringRemirroringKeepsCompleteCopy`, `LossOfOwnerDuringRemirroringKeepsAbsentCompleteCopy` |
| 6 | [Longhorn 10970](https://github.com/longhorn/longhorn/issues/10970) | After a hard reboot, an almost empty replica counted as healthy | `ReplicaThatLostPowerDuringRebuildHoldsAllDataOnceHealthy` |
| 7 | [Mayastor 1713](https://github.com/openebs/mayastor/issues/1713) | The return of two of three nodes left a corrupt file system | `TwoOfThreeReplicasThatReturnAfterLongOutageServeNoOldData` |
| 8 | [OCF 519](https://github.com/Open-CAS/ocf/issues/519) | Metadata that marked a block valid was stored before its data | `PowerLossAfterAnyDeviceWriteLeavesOldOrNewContents` |
| 9 | [OCF 617](https://github.com/Open-CAS/ocf/issues/617) | An interrupted format kept mappings of the previous cache | `VolumeWithNameOfDeletedOneReadsZeroesFromReusedDevices`; `ReplayTest.ReformattedDeviceHasNoRecordsOfTheEarlierFormat`; `DeviceLabelTest.CrashWhileLabellingLeavesNoOlderDataAtAShardStart` |
| 10 | [Open CAS 253](https://github.com/Open-CAS/open-cas-linux/issues/253) | A forced reboot lost synced writes | `BackendTest.RepeatedPowerLossOfWholeClusterKeepsAcknowledgedWrites`, whose history is kept outside the nodes |
| 11 | [Open CAS 1439](https://github.com/Open-CAS/open-cas-linux/issues/1439) | Throughput fell from 20,000 IOPS to 5,000 or less during destage | `WritesDoNotWaitForDestageOfTheSameBlocks` |
| 12 | [Open CAS 1588](https://github.com/Open-CAS/open-cas-linux/issues/1588) | A change of cache mode with much dirty data blocked I/O | `DetachAndAttachCompleteWhileLogIsFull` |
| 13 | [Ceph 43127](https://github.com/ceph/ceph/pull/43127) | Overlapping writes were destaged in the wrong order | `OverlappingWritesReachBackendInOrderDespiteReorderedCompletions` |
| 14 | [bcache](https://lore.kernel.org/r/20171016180428.123657-1-colyli@suse.de) | After a read error on dirty data, the backing device's old data was returned | `DirtyBlockThatIsCorruptOnBothCopiesIsNotReadFromBackend`; with one intact copy `CacheDeviceTest.CorruptDataIsReadFromOtherCopy` |
| 15 | [dm-writeboost 75](https://github.com/writeboost/dm-writeboost/issues/75) | The read cache corrupted XFS, probably through a fill that a write did not cancel | `ReadCacheTest.FillThatRacedWithWriteIsNeitherSharedNorCached` |

The test of 11 shows only that no write waits for a destage round. Simulated devices have no bandwidth
limit, so competition for a device or a core needs a benchmark. For 12, twinblk has no cache modes;
detach and attach are its changes of state.
