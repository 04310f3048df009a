# Breaking each invariant on purpose

Passing tests say little about an invariant unless one of them fails without it. So each clause of
I1 to I20 was removed from the production code, one at a time.

## Method

Building 75 variants would have taken too long. A scratch copy of commit 2b07789 instead had all
mutations, each behind a test of one environment variable, and was built once. Each mutation ran the
component's own tests, then the directed cluster tests, then the 200 fixed seeds, until one failed.
The whole run took about two minutes on 7 cores. To repeat a row, make its change and run its test.
The tests of real processes were not run.

## Result

The existing tests detected 51 of the 75 mutations. Each of the other 24 now has a directed test,
marked "added". Four of those undo a fix from [protocol-review.md](protocol-review.md).

Most gaps were in `src/host`. Even an owner that never stops reading after its mirror's grant has
expired passed the old suite. The likely reason is that the workers of a random guest each wait for one
request: on an isolated host they soon all wait for writes, and none is left to read. Random guests
also never look at the backend, so they cannot see a wrong cut or a wrong supersession.
`tests/support/cluster/scripted_fixture.h` issues single requests and reads the backend directly.

Some mutations are hidden by a second defence, and their tests assert the clause itself. One example is
the lease check after a read: a read that began under a valid lease is linearizable without it.

| | Mutation | A test that fails | Added |
|---|---|---|---|
| I1 | `validate_copies` does not compare the racks | `LeaseTransitionsTest.CopiesInOneRackOrOneCopyAreRejected` |  |
| I1 | `replace_fragment` starts a writer for the proposed fragment when `reconfigure_log` fails | `RandomScenarioTest.FixedSeedsKeepAllGuarantees` |  |
| I2 | `send_record` marks both copies as synced when the first (local) copy answers | `CacheDeviceTest.CorruptDataIsReadFromOtherCopy` |  |
| I2 | `send_record` skips the call for the first (local) copy | `DetachTest.DoesNotCompleteWhileHostsAreCutOffFromManagers` |  |
| I2 | `commit_synced_records` commits all records once the newest is synced | `RandomScenarioTest.FixedSeedsKeepAllGuarantees` |  |
| I2 | `commit_batch` writes with `kVolatile` | `LogSpaceTest.VolumeThatStopsTrimmingPinsNoSegments` |  |
| I3 | `run_session` of an attached host starts destage without `seal_recovered_fragment` | `RecoveryTest.RecoveredRecordIsNotDestagedBeforeSeal` | yes |
| I3 | `AttachedVolume::read` answers a one-block read from `CommitQueue::find_block` | `RandomScenarioTest.FixedSeedsKeepAllGuarantees` |  |
| I3 | `is_serving` ignores `is_resending` | `RecoveryTest.BlockNeverReturnsToEarlierWriteWhileRecordsAreSentAgain` | yes |
| I4 | `commit_batch` does not call `record_write_status` | `WriteLogTest.OneFailedAppendFailsTheDevice` | yes |
| I4 | `free_if_unused` frees a segment with up to two live pages | `LogSpaceTest.VolumeThatStopsTrimmingPinsNoSegments` |  |
| I4 | `free_if_unused` ignores `pin_count` | `WriteLogTest.SlowReadOfATrimmedRecordNeverSeesItsSegmentReused` |  |
| I5 | `CopyService::validate_epoch` always succeeds | `CopyServiceTest.FenceRefusesAppendsAndRenewalsOfLowerEpochs` |  |
| I5 | An append is not validated again after its sync | `CopyServiceTest.AppendThatFenceDidNotReportIsNotAcknowledged` |  |
| I5 | `validate_open_fragment` ignores the incarnation | `CopyServiceTest.FragmentOfEarlierProcessIsRefused` |  |
| I6 | `has_valid_lease` takes the later of the two grants | `LeaseClockDriftTest.IsolatedOwnerServesNoReadAfterNewHostHasWritten` | yes |
| I6 | The holder uses the whole `kLeasePeriod`, without a margin for drift | `LeaseClockDriftTest.IsolatedOwnerServesNoReadAfterNewHostHasWritten` | yes |
| I6 | `query_under_lease` does not check the lease after the read | `LeaseTest.ReadThatOutlastsLeaseReturnsNoData` | yes |
| I6 | `recover_log` does not wait for `earliest_seal_time` | `RandomScenarioTest.FixedSeedsKeepAllGuarantees` |  |
| I6 | A restarted copy reports no lease of its earlier process | `CopyServiceTest.ReportsOutstandingLeaseAfterStartAndAfterGrant` |  |
| I6 | A fence does not call `release_lease` | `CopyServiceTest.FenceRefusesAppendsAndRenewalsOfLowerEpochs` |  |
| I7 | `seal_open_fragment` accepts another last sequence for a sealed fragment | `LeaseTransitionsTest.SealIsDecidedOnce` |  |
| I7 | `reconfigure_log` ignores `expected_epoch` | `LeaseTransitionsTest.DelayedDuplicateDoesNotSealNextFragment` |  |
| I7 | `list_records` does not stop at the seal | `RecoveryTest.RecordBeyondSealDoesNotHideRecordOfNextFragment` | yes |
| I7 | `free_obsolete_records` keeps the records beyond a seal | `CopyServiceTest.RecordFreesTailBeyondSealAndKeepsNewerEpoch` |  |
| I8 | `replace_fragment` does not call `stop_writer` before the seal | `RandomScenarioTest.FixedSeedsKeepAllGuarantees` |  |
| I8 | `replace_fragment` does not call `refresh_record` first | `SealTest.WritesResumeIfMirrorReturnsWhileMetadataIsUnavailable` | yes |
| I9 | `find_open_fragment_end` believes one restarted copy | `RecoveryPlanTest.RestartedCopyAloneIsRefusedUntilRiskIsAccepted` |  |
| I9 | `find_same_device_report` ignores the device generation | `RecoveryPlanTest.ReplacementOfOwnerMachineDoesNotEndLease` |  |
| I9 | `register_shard` ignores the high-water mark | `ControlServiceTest.GenerationIncreasesForNewOrRolledBackDevice` |  |
| I9 | `FragmentRepairer::is_complete` ignores missing records | `RecoveryTest.EmptiedCopyThatAnswersReceivesItsRecordsAgain` | yes |
| I9 | `FragmentRepairer::replace_copies` commits the new list before it copies | `OverlappingFaultTest.LossOfOwnerDuringRemirroringKeepsAbsentCompleteCopy` | yes |
| I9 | The `ReplaceCopies` transition ignores `expected_revision` | `RecoveryTest.LateReplacementOfCopiesDoesNotDelistNewerCopy` | yes |
| I9 | `check_copy` accepts a restarted copy of a sealed fragment | `RecoveryTest.HealthIsNotOkWhileRestartedCopyOfSealedFragmentIsUnverified` | yes |
| I10 | `validate_fragment_available` always succeeds | `RecoveryPlanTest.DamagedRecordIsNotEndOfLog` |  |
| I10 | `read_from_log` reads the backend when both copies fail | `OverlappingFaultTest.DirtyBlockThatIsCorruptOnBothCopiesIsNotReadFromBackend` | yes |
| I10 | `FragmentRepairer` does not call `record_availability` | `RefusalTest.WriteThatWaitsBehindPartialWriteFailsToo` | yes |
| I11 | `try_detach_volume` returns while a fragment is open | `VolumeCommandsTest.DetachReturnsOnlyAfterOpenFragmentIsSealed` |  |
| I11 | `wait_until_adopted` returns before the session serves | `BothCopiesLostTest.AttachIsRefusedWithHostNamesUntilOneReturns` |  |
| I11 | A mirror takes no lease for a fragment of an ended attachment | `LeaseTest.DetachFencesOwnerThatReachesOnlyItsMirror` | yes |
| I11 | No call of `drain_earlier_connections` | `NbdServerTest.UnreadWritesOfClosedConnectionAreDroppedInLongStall` |  |
| I11 | No call of `wait_for_abandoned_modifications` | `NbdServerTest.NewConnectionReadsOnlyAfterSubmittedWritesOfClosedConnectionFinish` |  |
| I11 | No call of `drop_blocked_closed_connections` | `NbdServerTest.UnreadWriteDoesNotOverwriteOneFromAnotherOpenConnection` |  |
| I12 | `sync_tail` repeats its copy until it succeeds | `RecoveryTest.AttachDoesNotWaitForCopyThatCannotStoreItsMissingRecords` | yes |
| I12 | `run_checkpoints` does not take over trims that wait for a segment | `WriteLogModelTest.RandomOperationsAndFaultsMatchTheModel` |  |
| I12 | `start` does not restore the compaction reserve | `LogSpaceTest.CompactionResumesAfterACrashWithACorruptRelocationSource` |  |
| I13 | `run_round` marks its records as destaged before the backend write completes | `BackendTest.ThreeCopiesAreRestoredWithoutOperator` |  |
| I13 | `plan_round` does not call `has_two_copies` | `DestageTest.RecordWithOneReachableCopySupersedesNoRecord` | yes |
| I13 | `trim_open_fragment` trims the local copy first | `DestageTest.OwnerFreesNoRecordBeforeAnotherMachineKnowsTrimPoint` | yes |
| I13 | `trim_through` does not store the trim point in etcd when a copy fails | `DestageTest.OwnerFreesNoRecordBeforeAnotherMachineKnowsTrimPoint` | yes |
| I13 | `TrimLog` does not check the trim point before it replies | `CopyServiceTest.TrimThatOutdatedRecordCancelsIsNotAcknowledged` | yes |
| I13 | `WriteLog::trim` frees the records before its entry is durable | `WriteLogModelTest.RandomOperationsAndFaultsMatchTheModel` |  |
| I13 | A storage commit round does not sync its data | `ChunkStoreTest.CrashDamagesOnlyBlocksOfUnfinishedUpdates` |  |
| I13 | `record_acknowledgement` completes a piece at its first acknowledgement | `InvariantsTest.I13CompletedWriteIsSyncedOnEveryReplica` |  |
| I13 | `may_evict_from` leaves one in-sync replica | `InvariantsTest.I13EvictionLeavesTwoReplicasInSync` |  |
| I13 | A write completes with one in-sync replica | `OperationsTest.RemovingSilentNodeLetsLastReplicaServe` |  |
| I14 | A block is overwritten by an older version | `InvariantsTest.I14LateWritesDoNotReplaceNewerDataOrDiscards` |  |
| I14 | `validate_merge` accepts an older epoch | `InvariantsTest.I14WriteOfOlderEpochIsFenced` |  |
| I15 | `admit_read` ignores `catch_up_id` | `InvariantsTest.I15RolledBackReplicaRefusesReadsUntilItHasCaughtUp` |  |
| I15 | `merge_sources` stops at a source that has not caught up | `InvariantsTest.I15TwoEmptiedReplicasDoNotVouchForEachOther` |  |
| I15 | `merge_sources` succeeds without a complete replica | `InvariantsTest.I15ReadFailsWhenEveryReplicaWasEmptied` |  |
| I16 | `admit_write` ignores the map version | `InvariantsTest.I15ReplicaThatLosesUnfinishedWriteReceivesItAgain` |  |
| I16 | `open_volume` uses the cached map if it has one | `InvariantsTest.I16NewHolderDoesNotReadFromReplicaThatMissedItsEviction` |  |
| I17 | `read_record_data` does not verify the block checksums | `WriteLogTest.DamagedRecordStaysListedUntilADuplicateReplacesIt` |  |
| I17 | `read_record_data` does not compare the digest of a whole record | `LogSpaceTest.RelocatedCorruptRecordStaysListedAsDamaged` |  |
| I17 | `extract_checksums` does not compare the digest | `WriteLogTest.ReadRejectsAnIntactBatchOfAnotherRecord` | yes |
| I17 | Replay accepts a record with a wrong digest | `WriteLogModelTest.RandomOperationsAndFaultsMatchTheModel` |  |
| I17 | `read_resident_run` does not verify | `ReadCacheRandomTest.ReadsReflectCompletedWritesUnderFaults` |  |
| I17 | `verify_blocks` on a storage node accepts any data | `InvariantsTest.I17ReadCombinesReplicasAndRepairsThem` |  |
| I18 | `plan_round` ignores `crosses_cut` | `DestageCutTest.BlockThatIsOverwrittenAfterCutIsOnBackendWhenCommandReturns/false` | yes |
| I18 | `plan_round` considers only the latest cut | `DestageCutTest.BlockThatIsOverwrittenAfterCutIsOnBackendWhenCommandReturns/true` | yes |
| I18 | `poll_destage` returns true at once | `DestageCutTest.BlockThatIsOverwrittenAfterCutIsOnBackendWhenCommandReturns/false` | yes |
| I19 | `fill_blocks` ignores `is_current` | `ReadCacheRandomTest.ReadsReflectCompletedWritesUnderFaults` |  |
| I19 | `invalidate_fetches` invalidates nothing | `ReadCacheRandomTest.ReadsReflectCompletedWritesUnderFaults` |  |
| I20 | A `CachedVolume` takes over the tenant and entries of the one before it | `ReadCacheRandomTest.ReadsReflectCompletedWritesUnderFaults` |  |

## The frontends' fixes

One build reverted these fixes together. Every named test failed, and so did each test of `test_command_safety.py`,
`test_operator_messages.py`, `test_resource_exhaustion.py` and `test_socket_directory.py` on the binary of 200f777.

| Mutation | Test that fails |
|---|---|
| `may_start_request` always succeeds | Six cases of `ConnectionGroupTest`, and `ConnectionGroupModelTest` |
| No stalled NBD connection is released | `NbdServerTest.StoppedClient*` and `ClientThatStops*`, `ConnectionGroupTest.WaitingWritesOf*` |
| No frontend calls `refresh_size` | Both `RequestBeyondOutdatedSizeIsServed` |
| The arbiter ignores its record, and halted queues | `VhostUserIsolationTest.FirstFrontend*` and `HaltedQueue*` |
| Interrupts use `write`; the shard unmaps memory | `VhostUserIsolationTest.FullBlocking*` and `ServerThread*` |
| A volume has no mapping limit; unpaid work is free | `VhostUserIsolationTest.ConnectionsOfOneVolume*` and `RequestsThatReach*` |
