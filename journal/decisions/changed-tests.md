# Review of the tests that changed after 0.1.0

## Problem

A test that changes together with the code can lose strictness unnoticed. A second model, which wrote none of
these changes, compared each modified, moved or deleted test with its version in 5fc7dd3:

```sh
git diff -M --diff-filter=MRD 5fc7dd3 d6e09a2 -- tests '*_test.cc'
```

New files and tests that were only added are not part of this review.

## Weaker than before, and tightened

| Test | What was lost | Change |
|---|---|---|
| `ModelVolume::check_allocation` | It accepted `kCorruption` while devices were exchanged, although `find_allocated_ranges()` must answer "may hold data" then | It accepts no error again |
| `CopyServiceTest.AppendThatFenceDidNotReportIsNotAcknowledged` | It calls `finish_append()` itself, so a receiver that ignored the result would pass | `RemoteAppendThatFenceDidNotReportIsNotAcknowledged` fences during the device write of an append from the network |
| The fuzz target `mirror` | Appends became binary and were built by the encoder, so their checksums and body size were always valid | A step edits the body's bytes and both sizes |
| `RpcTest.MalformedFrameClosesOnlyItsConnection` | It sent a later version, and now an earlier one | It sends both |
| `ControlServiceTest.GenerationIncreasesForNewOrRolledBackDevice` | A second start of a rolled-back device that had not raised its mark was dropped. It now gets another generation, which is the safer result | That result is asserted |
| `RecordedVolume.attach` | It replaces the client of an ended export, and did not notice if that had failed | It checks the client first |

## As strict or stricter

| Test | Finding |
|---|---|
| `rate_control_test.cc` | Every target and `regression_limit` is at least the old limit: for example, link-limited utilization 0.75 for 0.7, and the worst window after a halved quota 0.8 for 0.7 |
| Its derived targets | Oversubscription by 1.4 gives 0.9 / 1.4 = 0.64 for 0.45, and a tolerance of 10% of about 0.7 for 0.15. With one node at half speed, writes reach at most (1 + (n - 1) / 2) / n, so the target exceeds 0.45 |
| `fleet_test.cc` | The remirroring limit rose from 0.6 to 0.65. Two boot durations had no limit and now have one |
| `ModelVolume::check_read` | `kCorruption` is accepted only in the new runs that exchange devices, where a lost group must fail. The episode ends with a comparison of every replica. The earlier runs are unchanged and also check unwritten blocks |
| `RingStartMovesVolumeButOnlyWriteReturnsIt` | It replaces `RingStartsMoveAndReturnVolumeButReadsDoNot`, whose return by a ring start violates I24. The other assertions remain, and it asserts the return by a write |
| `SourceIsRefusedRightAfterWriteOfDestination`, `SimulatedGuest`, `SimulatedMigration` | Fewer outcomes are accepted |
| `VolumeWorkload` | Only the newest guest of a host counts as attached, because a duplicate process has one too. Every guest's data is still checked |
| Destructive faults | A host's device now fails without waiting for a healthy backend, which is harsher |
| The rest of `copy_service_test.cc`, `access_control_test.cc` | The same errors, through the new requests, and for more of them |
| The fuzz targets `storage` and `rpc_client` | Only the scripted map and a function's name changed |
| `aes_gcm_provider_test.cc`, two tests of `tls_network_test.cc` | `aes_gcm_test.cc` and `tls_session_test.cc` have their cases, against OpenSSL's own TLS. The provider's interface no longer exists |
| `shard_monitor_test.cc` | Two hosts report, since one isolated report suspends nothing now. `SlowShardTest` covers one host |
| Version tests of labels, devices and frames; socket paths | They use the next unsupported version or the new paths, with the same assertions |
| `read_verifier_test.cc`, `reactor_test.cc`, `hole_cache_test.cc`, `replay_test.cc`, `write_scheduler_test.cc` | New interfaces or record sizes, with the same assertions |

## Second reading

A third model, which wrote none of these changes, read the six tightened tests, three of the others, and each
existing test that changed between d6e09a2 and bbe4985. It ran no mutations.

| Test | Finding |
|---|---|
| `relocator_test.cc` | **Weaker, and tightened.** Its trimmed records shrank from 16 blocks to 4, so `scatter_records()` no longer reached the segments of large records. `VolumeThatStopsTrimmingAmongLargeRecordsPinsNoSegments` has the old size, and untrimmed records of both kinds |
| `GenerationIncreasesForNewOrRolledBackDevice` | **Tightened.** The old test repeated the start at once, but the restored case had another device's start in between. Both are asserted now |
| The other five tightened tests | As strict. The fuzz target's seed includes the new step |
| `read_verifier_test.cc` | As strict. A wrong guess: verification after `finish_read()` might newly accept a later write's data. The old verifier accepted every higher write number too, and the driver starts writes in the order of their numbers |
| `replay_test.cc` | As strict: a new signature of `encode_entry()`, and two new tests |
| `cluster_state_test.cc` | It expects exactly 3 host shards for exactly 4, the documented new default |
| `DataThatArrivesWithTheLastHandshakeMessageIsReceived` | Stricter. Its old body is `DataSentBeforeAcceptIsReceived` |
| The fuzz target `storage` | It has 13 kinds of step for 11, and the seed keeps every old step |
| `copy_service_test.cc`, `aes_gcm_test.cc`, `capacity_test.cc`, `hole_cache_test.cc`, `write_path_test.cc`, the vhost-user fuzz targets | Only additions, renames and a new return type |

## The oversubscription report on a busy disk

`test_oversubscription_is_reported_until_paid_rate_fits` timed out once, while other programs loaded the disk. It
assumed that the modelled 1,000 IOPS limit the backend. The first guess was the new send window or slow start, but
5fc7dd3 behaves the same beside a program that syncs continuously:

| Storage and cache devices | Version | Samples that report `backend_oversubscribed` | Delivered IOPS |
|---|---|---|---|
| The busy disk | 5fc7dd3 | 0 of 10 | 465 to 950 |
| The busy disk | d8b68a6 | 0 of 10 | 445 to 883 |
| tmpfs | d8b68a6 | 7 of 12 | 608 to 1,044 |

On the busy disk the shards were saturated only intermittently. The test now keeps its storage devices
on tmpfs, with the same load, assertions and timeouts. The missed rate and report are a limit in `docs/design/rate-control.md`.
A second reader found the test as strict, and likewise the two tightenings above.

## Truncation inside a huge page

`SyncedWriteToTruncatedMappingFailsTheDevice` failed in 5 of 900 runs once mapped devices had huge pages. It truncated
the file to 1 MiB, inside a huge page, while the prefault thread used that page. A page that the kernel cannot split stays
mapped, so the store did not fault.

The first change moved the truncation to 2 MiB. A second reader found that narrower, and it hid a write that succeeded without
reaching the file. The test is restored, and the pages are now filled before the device opens, without a thread: 0 of 3,200
runs failed. The kernel's own use of a page could still prevent a split.

## Pipelined destage

In 30% of the random scenarios a destage round now has 2 to 8 paid I/Os, so that rounds overlap. The draw comes after
all earlier ones, and no limit or assertion changed. The coverage test requires three more probes.

A second reader confirmed that, and the same for the slow CPUs in 25% of the seeds. `WriteSchedulerTest` only follows new
interfaces, and two tests of `RestoreTest` share their unchanged setup.

## One window rule for reads and writes

A second reader found these changes of `FairShareTest` as strict. With 32 KiB the floor would not be in debt, and the
assertions that nothing is delayed would hold trivially. The new overload tests have expected failures for goodput, with a
regression limit of 0.8 against the target of 0.9.

| Test | Change |
|---|---|
| `ReadsFollowLocalWindowOrPaidRate` | It tested the fixed read rate, which is gone. `ReadsFollowOnlyLocalWindowAndShareTheFloorWithWrites` and `VolumeAdmissionTest` replace it |
| `WindowAppliesOnlyToExcessAndOnlyIfGranted` | Its setup admits 128 KiB instead of 32, because the floor's credit is now 4 ms. The assertions are the same |
| `FullWindowStillAdmitsPaidRateAndStaysInExcess` | The upper limit fell from 1.4 to 1.1 times the paid rate |

## Utilization of the rate controller

A second reader found these stricter or equal, and the default seed unchanged. The seven `ExpectedFailure` entries for utilization in
`rate_control_test.cc` are removed. `QueueDepthGrowsForParallelDeviceWithHighLatency` states the same
limit as a utilization, so that it is recorded.

## The rate of the image checker

`I18CutIsExactWhileDestageOverwritesTheSourceAndGuestIsNotDelayed` failed after the random sequence had shifted. Its image was
complete, but `ImageOperator` did not finish reading it in 20 s. That reader set no rate, so it had 1 IOPS, and the test's network
delay gives the shards a price of up to 18 for the guest's sake. The product's readers all set a rate. The checker now has the 1,000 IOPS
of a test volume, with the same timeouts, seeds and assertions. A second reader found it as strict, and no product code that reads without a rate.

## Changes after commit 200f777

A second reader (a model that wrote none of the changes) compared the tests with those of commit 200f777.

| Test | Change | Why | Verdict |
|---|---|---|---|
| `SalvageTest.CopiesOnlyRefusedVolumeToNewName` | A repeated salvage must succeed before the target is attached, and fail with `kAlreadyExists` after it | It required success for a target with other contents | The test was wrong; the replacement is stricter |
| `AbsentDeviceTest`, `InvariantsTest.I15ReadFailsWhenEveryReplicaWasEmptied`, `model_volume.cc` | A lost group gives `kRefused` instead of `kCorruption` | Salvage must distinguish a lost group from a bad block | As strict: one exact code, and the model accepts it only while group loss is allowed |
| `restart_faults.cc` | The host is lost even if a lease changed | The exemption hid a bug | Stricter |
| `fault_injector.cc`, `random_scenario.cc` | An unreadable image or unexplained corruption fails a seed. A tenth of the seeds also lose etcd | New checks and faults | Stricter. Seed numbers and counts are unchanged, but seeds draw other faults; unbounded wipes and duplicates each get a third of their seeds instead of half |
| `simulated_cluster.cc` | One backend client for each back thread | Real hosts have that | As strict |
| `message_script.cc` | Edits singular message fields instead of aborting | Requests now have such fields | As strict |
| `test_upgrade.py`, `test_destroyed_storage.py`, `test_package.py`, `test_vhost_user.py` | More cases and assertions | New behaviour | Stricter. The new archive's cases skip without root |
| `AdminTest`, `HostCapacityTest`, `ManagerTest`, `ImageTest`, `RestoreTest`, backend and etcd fixtures, `ScriptedGuest`, `LoadScenario`, `fault_scenario.py`, `test_security.py`, `test_torn_blocks.py` | Setup moved or gained parameters | Reuse | Same assertions, defaults and seeds |
| `scripts/test` | ASan omits `TenantRateTest` and `RandomOverloadTest`; a hang saves stacks | Run time, diagnosis | As strict: both suites are new |
| `abandoned_delete_after_binding.py` | Freezes the manager at the second request | The first is now `BindCommand` | Same check. A run's audit log showed the late `DeleteVolume` |
| `rolled_back_record_discards_log_ported.py` | Also pauses the storage nodes | They now reveal the rollback during the setup | Same check. It failed on 200f777 and passed with the fix, one run each |
| `unreadable_block_is_only_degraded.py` | Needs `--accept-rollback-risk` on `node remove` | The stopped node may hold the only intact copy | Same health check; the plain removal now waits by design |
| `drain_faults.cc` | A volume may name a drained host if the test saw it attached without an open fragment for 5.8 s, or at the drain's start | A drained host may mirror after 6 s without another | **Weaker**, with the promise that it checks. After an objection, the exemption is per volume and independent of the product's counters |
| `destructive_faults.cc` | `lose_host_after_seal` takes 30% of the drawn host faults | New fault | Accepted after an objection: it wipes the host if it does not apply, and `RecoveryCoverageTest` requires it |
| `RecoveryCoverageTest`, `delay_copy_steadily` | A new fault, and five more required probes | Its 500 seeds no longer reached `mirror.slow_copy_detected` | The workload changed after a failure, but only gained a fault. Stricter |
| `restore_faults.cc` (new) | Accepts the refusal "changed it after the rollback", with valid histories | Seed 3256 reached that documented refusal | Accepted. A first change narrowed the workload, and was reverted after an objection |
| `RandomOverloadTest`, `TenantRateTest`, `VolumeEndTest` and two expected failures (new) | Regression limits, exact errors and nonzero data | They accepted any result or any error | Corrected after objections |
| `backend_cluster.cc` | Lists recent deletions separately from confirmed ones | A new test of an unconfirmed one | As strict |

Last commit read: 1dfcd47.

A later reader accepted that `NewConnectionDoesNotFailTheWriteOfAClientThatAwaitsItsReply` became an expected failure,
because its fix was undone.

Another second reader checked e06d5a4. Its test is as strict as the original, but the detection was incomplete
([the bug](../bugs/k5-truncated-mapped-cache.md)).

## Changes after commit 72f3fb6

Two second readers (models) each read changes that they did not write, up to d7add69. They ran no mutation.

| Test | Change | Verdict |
|---|---|---|
| `StormTest::start_guests` | Caches of 320 instead of 128 MiB | As strict. The required backlog had fallen to 6 MiB, and is 16 MiB again after an objection |
| `CorruptCopyIsNotServedWhileTheOtherIsDown` | If the corruption lowered a reported mark, it requires the refusal, then recovery on the intact device | Accepted after an objection to restarting the managers. That one case no longer requires recovery with the corrupt device, as documented |
| `WriteWeightTest.SpareCapacityFollowsWeights` (new since 72f3fb6) | Requires only the best of three seeds; the worst is an expected failure | **Weaker** than its first version, so the bug must stay a known issue |
| `random_lift_test.cc` (new since 72f3fb6) | A seed without a refusal ends after it verifies the objects | Accepted; this hunk does not count how many seeds still lift |
| `CrashDuringRemirroringKeepsCompleteCopy` | The backend is reachable until the next fragment opens; asserts that nothing was trimmed | As strict for its subject, since the reads still come from the log. It no longer requires recovery from two crashed copies without the backend, which is a cost of the fix |
| `DrainedHostMirrorsOnlyWhileNoOtherHostCan` | Replaced by `DrainedLastMirrorTest` | Its fix was undone, so its assertion is an expected failure again. `drain_faults.cc` is stricter |
| `test_paused_guest.py` | Two expected failures became assertions; a third remains only if the holder is killed. The helper waits for a disconnect only then | Stricter outcomes. QEMU's reconnection during a pause is now covered only by the cases that kill the holder |
| `CommandThatWasConfirmedWithout*` | The command must time out, and survive once confirmed | As strict. It costs availability while the replicas are silent |
| Four restore setups; `restore_faults.cc` | `create_unconfirmed_volume` requires the timeout and the commit; an ignored call has 11 s | As strict |
| `RegistrationFromAJournal*` | Reads the expected mark after 100 ms, and asserts that it is the new device's | As strict. This reader proposed the change, so the check is not independent |
| `test_restore_completes_deleted_image.py`, `test_salvage_hides_deleted_image.py`, `test_half_closed_unread_write_changes_block.py` | Replaced by simulator and unit tests | As strict, with exact assertions. No real-process test of these remains |
| `test_check_rejects_an_absent_cpu`, `OneHostWithAnInventedRevision*`, `ForwardAndBackwardScanKeepHotSet`, `MappingBudgetTest`, `NewConnectionDoesNotFailTheWrite*` | Moved or extended; the expected failure became an assertion | Stricter |
| Tests of `JointRollbackTest`, `PendingTailTest`, `SealedTailTest`, `UnprovenRestoreTest`, `TenantRateTest`, `PaidRateTest`, `FleetTest`, `StormTest` and the overload tests | Expected failures became assertions at the same targets. One regression limit rose from 0.15 to 0.7 | Stricter |
| `SourceResumesIfDestinationDiesAfterRelease` | Also checks the 2 s | Stricter |
| `volume_workload.cc`, `ErrorChecker`, `test_random_faults.py` | Errors are accepted only where the faults explain them; some directed tests opt out | Stricter: nearly all were accepted before |
| The random injector | More kinds of fault, a larger drift. One seed in six has unbounded loss instead of one in ten | Stricter for each seed; 7% fewer seeds have the checks for no loss |
| `scenario.cc`, `simulated_cluster.cc` | The operator also replaces a device with read errors at its start; an empty device on a full file system may fail to start | Accepted: they excuse the new faults. The first also applies to the earlier injected read errors |
| `test_package.py`, `upgrade_fixture.py` | An existing file replaces the example's device; the network adapters are hidden | As strict. The upgrade tests do not cover a machine with an adapter |
| `test_stalled_log_reader.py`, `IdleImageDoesNotCancel*`, `ConnectionGroupTest`, `corrupt_device` | Setup or code moved | Unchanged |
| `test_urgent_copy_waits_for_hung_source.py` | Replaced by `RecoveryProgressTest.UrgentCopiesLeaveAHungSource`. It depended on sleeps | As strict: the same fault, 15 s instead of 60, and it asserts that copying had begun. The second source restarts behind a partition instead of being paused, and no real-process test remains |
| `OldReplicasServeNoStaleData*` | Reads through the writing host; requires `kRefused`, then the data. The fix needs that host as a witness | Stricter for that host, but **narrower**. `*ByAnotherHost` rolls back all three replicas, so no test has a reader without a witness while a current replica is only down. That case should stay in the known issues |
| `JointRollbackWithinOnePollIsDetected` | Moved; the expected failure became `kRefused` for two blocks. Fixed for the writing host | Stricter |
| `ReplicaRollbackTest::is_readable` | Reads through a new host. The witness would hide the managers' marks | As strict; one caller requires success, so it is not vacuous |
| `ReadsAfterRestartDoNotWaitForRebuild` | The peers get the newer block; 64 groups instead of 32. It passed without its fix | Stricter: the node must now copy the block, with the same assertion |
| `SlowDeviceDuringRebuild*` | `regression_limit` 40 to 15. Improved | Stricter |
| `WriterKeepsItsRateAfterDiscardingALargeVolume` | `ExpectedFailure` removed. Fixed | Stricter. The delay has moved into the discards, which only the unchanged 300 s setup limit bounds |

`map_change_without_manager.py` stops in its setup, because a command is no longer confirmed while every storage node is cut off.
Its port lets that command time out and creates the second volume earlier. It failed on 200f777 and passes, one run each.
A second reader found the check the same, but nothing asserts that the command took effect.

`LargeDiscardsDoNotLengthenThePause` took 160 s instead of 0.5 s once large discards waited for their destage, because its chunks had
64 KiB. It now has the default 4 MiB, with the same requests and limit. A second reader saw it fail without its fix
(41 ms against 20), but could not show that it is as sensitive as before.

## Changes after commit bdb7162

Second readers (models) read the differences that they had not written. They ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `ErrorChecker`, `restore_faults.cc` | Two seeds refused a volume as the failure model permits ([error-oracle](error-oracle.md)) | The checker and the injector were wrong; otherwise as strict |
| `QueryOmitsGroupsWithoutDevices` | Replaced by `QueryWaitsForGroupsWithoutDevices` | It required the bug |
| `EarlierReleaseRecoversLog*` | An old host gets no lease before the destage, and one afterwards | Accepted: the expected failure asked released code to change |
| `FleetTest.OversubscribedVolumes*`, `MixedGuestsKeepPaidRate*`, `OversubscribedWritersKeepTheirShare*` | They derive the devices' speed from 3.25 operations for each write instead of 3 | The devices are 6 to 8% faster, which is [the fix's cost](../bugs/torn-block-on-every-replica.md). The load keeps its ratio, but the oversubscribed case is **about 1% looser** |
| `WriterWithABudgetOfTwoSeconds*` | Four hosts, and different mirrors | Accepted. It failed on half of the seeds, whose shared mirror left 1 s; `BudgetBelowOneSecond*` has that case |
| `ImageCacheTest.HalfWritten*` | One shard on each storage node, and a lower bound | **Narrower.** After an objection, the old setup is the expected failure `EqualWeightsGetEqualRates*` |
| `AddedKeeperTest`, `OldKeeperTest`, `SecondRefusalTest`, `ForeignBackupTest`, `KeeperQuorumTest`, the random lift test, the manager's fixture | Setups that depended on the bugs were replaced, and cases added | As strict |
| `MigrationThatWasPrepared*`, `TrimPointOfReturningCopy*` | The source's guest pauses; the owner is drained first | As strict |
| `test_stalled_log_reader.py`, `test_paused_guest.py`, `test_guest_survives_a_crash_*`, `SavedReservationTest` | They follow the new behaviour | As strict or stricter |
| `ReadCacheRandomTest` | 80 seeds instead of 40, which no longer reached an injected error | A superset |
| `test_format_versions.py` | The unsupported storage version is 4 | As strict |

Later changes had two more readers (models):

| Test | Change | Verdict |
|---|---|---|
| `QuorumReturnsIf*`, the writers of `test_vhost_user.py` | [Setups that failed by chance](flaky-tests.md) | As strict, but no write of the latter lies within one block now |
| Former expected failures of restore, migration and torn blocks | They became assertions | Stricter |
| `EmptiedEtcdTest` | A directed test replaces a pinned seed | Accepted |
| `TrimPointOfReturningCopy*`, `LossOfTheOtherCopyNeedsNoOperator` | One more fault reaches the drop; the old steps are `NextLeaseOfHolder*` | As strict |
| `PaidRateMissTest` | It lasts through a checkpoint, with a higher limit | Stricter |
| `BackendFixture::find_stamp` | It ignores the overwrite buffers | **Slightly weaker:** three checks would miss data that reached only those |
| `BranchesOf*`, `RepeatedRefusals*` | Their exemptions | The second is sound. The first does not bound refusals, and a refused volume's fenced write hides its other violations |

Nobody read the ports of ten reproducers, or the stricter target of `ReuseOfHungSector*`. `MoveUnderLoadTest.WritesRecover*` misses with
about one seed in 24. One version of [a fix](../bugs/slow-link-livelocks-destage.md) moved that miss onto the default seed, and a shorter ping
interval moved it off again without fixing it; `MoveUnderLoadMissTest` now shows it.

The 487 directed simulations that take under a second also passed with `TWINBLK_TEST_SEED` from 2 to 25, at db99321.

## Tests that changed with the quorum for fragments

[The review after 1e356d5](#review-of-the-changes-after-1e356d5) has the verdicts.

| Test | Change |
|---|---|
| Seven of `HostBranchRestoreTest`, two of `RestoreTest`, two of `AddedNodeRestoreTest` | The keepers run during the attach, and their journals are rolled back afterwards |
| `RemirrorAfterStopTest`, `UnreadableLogTest`, `*WithOnlySealedFragments*`, `DetachAndAttachCompleteWhileLogIsFull` | The storage nodes are cut off from the hosts instead of paused |
| `FencedHostAcknowledgesNoWriteWhileNoWitnessRuns` | Three keepers see the fence and stop; the fourth runs afterwards |
| `RemovedKeeperThatReturns*` | Replaced by `RemovalWithoutAcceptedMetadataLossCreatesNoSecondQuorum` |

## Accepted losses

- Fixed seeds select other interleavings after each change of the random sequence, so
  `SeedsThatFoundBugsPass` no longer repeats the original bugs. The coverage tests still require every earlier probe.
- Each earlier kind of fault is rarer in a seed, since there are more kinds. Unbounded wipes run in half of their seeds.
- An `ExpectedFailure` with `is_deterministic = false` is not reported when it has become unnecessary.
- The real-process fault tests stop the client of an ended export when its host is attached again.
  `test_ended_exports.py` and the simulator cover such clients.

## Review of the changes after 1e356d5

A second reader, a model that wrote none of these changes, compared each changed or deleted test with its version in 1e356d5.
It built and ran nothing, so every verdict is from reading.

| Test | Verdict | Reason or repair |
|---|---|---|
| `test_resumed_guest_survives_later_restarts` | Weakened, repaired | The holder survived the last kill, so no test showed the hang. One more kill of both processes restores the expected failure |
| `test_migration_does_not_complete_after_*` | Weakened, repaired | Its successor shows a refused disk, but the guest's memory can still be stale. The test and its known issue came back until [the fix](../bugs/host-end-loses-dirty-log.md) |
| `ReuseOfHungSector*` | Weakened, repaired | A full log still reuses the sector. The test is back and asserts the limit of 4. It no longer checks that only records on that sector fail |
| `FencedHostAcknowledgesNoWriteWhileNoWitnessRuns` | Weakened, repaired | It did not show that the keepers must sync, and no longer attaches without a keeper. `ReplicasThatAnswerButCannotSync*` and `ForcedAttachWithoutAnyReplica*` add both |
| `RestartCompletesAlthoughTheManagersAreOverloaded`, `AttachBurstSharesEtcdCalls` | **Weakened** | Both passed, and became expected failures with the quorum for fragments: 116 s against 60, and 427 reads against 400. They now fail above 140 s and 500 reads. The targets are right, and the regression is open |
| `AddedNodeRestoreTest::expect_restore_to_wait` | Weakened, repaired | As one call it did not show that a repeated restore still waits. A series must now fail, and a further call must give the message |
| `WriteWithoutAnyWitness*` | Changed promise | Its successor cuts the power 1 ms later. `WriteThatOnlyALateWitnessSaw*` shows what the argument below does not cover |
| `RemovedKeeperThatReturns*`, and the uses of `--accept-metadata-loss` | Changed promise | The successor covers a removal without the flag. With it, the case is an assumption |
| `HostBranchRestoreTest`, `RestoreTest` and `AddedNodeRestoreTest` with temporary replicas | Changed promise | A fragment needs a quorum. The rolled-back journals give the restore the same sources, and the assertions are unchanged |
| Simulations that partition the storage nodes from the hosts instead of pausing them | Changed promise | Destage is blocked as before, with the same limits. They no longer show a failover without any storage node |
| `WriteCompletesWithoutUndrain`, `LossOfTheOtherCopyNeedsNoOperator` | Changed promise | The wait and the refusal are asserted, and are in the failure model |
| `OldKeeperTest`, `ReplicaTransferTest`, `EarlierRelease*`, the old peers in `FragmentTailTest` and `UnmergedShard*` | Changed promise | The handshake refuses those peers (`FrameOfVersion2IsRefused*`) |
| `SocketPathTest`, `StaleSocketTest`, the exports of 0.1.0 in `test_upgrade.py` | Changed promise | Those paths must now be absent |
| `MachineHistoryTest`; the upgrade tests' machine and the simulated hosts, which gained an adapter | Changed promise | A boot without adapters is another machine. No upgrade test now has a host without one |
| `test_connection_holder.py`, the rest of `test_paused_guest.py`, `LostInflightRegionTest` | As strict | The old faults remain as cases with `should_kill_holder`. No test now sends `SET_MEM_TABLE` or `SET_LOG_BASE` to a holder by itself |
| `RecordWithCrc32cChecksums*`, `StalePage*`, `SuccessiveRecordsOnOneSector*`, the other cases of `JointRollbackTest` | As strict | `Version1Test` has the old checksums, and the wiped witness hides no other evidence |
| `DamagedCacheTest`, `RemovalOfAMemberThatHung*` | As strict, with successors | Neither may reach its trigger now. `UnreadableCheckpointsAreRewritten` and `StoppedLeaderMovesTheLeadership*` test the causes |
| `CorruptRecordWithoutCommitMark*`, `NodeOfTheRestoredBranch*`, `LaterEpochOfTheRestoredBranch*`, `test_guest_fenced_by_first_release_*`, `test_disk_continues_after_*` | Stricter | Expected failures became assertions |

A case is impossible only if two runs leave every surviving machine with identical bytes and need different answers.

| Argument | Result |
|---|---|
| [A joint rollback of both logs](../bugs/joint-log-rollback.md) | Holds only for a commit that never left the two hosts. A late witness has other bytes, so that is a known issue |
| [A corrupt last record](../bugs/corrupt-log-tail.md) | Holds for a sector that returns to its earlier contents. A corrupt header after an unwritten batch is a known issue |
| [Removed keepers that return](../bugs/removed-keepers-confirm-commands.md) | Holds if the hosts are stopped before the copy of etcd. The first version destroyed them, which is more than one rack's loss |
| [The exports of 0.1.0](../bugs/k7-fenced-guest-regains-disk.md) | Holds while the attached guest must keep its path |
| [A drained last mirror](../bugs/k13-drained-last-mirror.md) | The wait follows from I2 and the promise of `node drain` |
| [A copy that missed a drop](../bugs/dropped-tail-ignores-mirror-trim.md) | The refusal is safe, but not shown to be necessary: the entry has no two runs, and names a design without an operator |
| An etcd member that waits for every other one | Safe, but not necessary: the keepers have each confirmed commit, so the survivors differ |

## Review of the stripe backend's tests, and of the changes after e46d756

Another model, which wrote none of these changes, read them up to afd63f1. It built and ran nothing, and repaired no test.

| Test | Verdict | Reason |
|---|---|---|
| `test_data_survives_a_lost_rack_and_one_more_stopped_server` | **Weakened** | It erased the additional server too, and now only stops it. Erasing it can leave a replicated group with one member, whose repair waits for `node abandon`. An equally strict test would erase it, require that report, abandon the nodes and verify every block. Only `TwoEmptiedReplicasAreNamed*` does so, on three servers and without a volume |
| `RepairLeavesAMarginForDestage*` | **Weakened** | It gained the assertion of the margin, but also fills that margin before the restart. By `SpacePolicy`'s arithmetic the old steps would fail: after a restart, repair gets its reserve again and takes the margin. The reserve of commits is still checked. [The limit](stripe-destage.md) has no expected failure |
| `RootRandomFaultsTest`, `wait_for_recovery` | **Weaker** for progress | After 60 s, a group with one surviving in-sync replica gets an abandonment and 60 s more. The wait for an operator is by design, but the exemption requires neither a destroyed drive nor the survivor's restart, and nothing counts its uses. The history checker is unchanged |
| `RootRandomFaultsTest`, `lose_data` | Narrower, accepted | The next loss also waits until no destroyed drive is an in-sync or joining member. Two overlapping losses exceed the test's stated fault model. That recovery must finish in time |
| `Scenario::replace_failed_drives` | **Weaker** than the stripe scenario without it | It needs injected damage and a report that names the node, and the guests must progress first. But it does not check that the damage exceeds the one metadata page that a drive must survive. It also matches the cause in any node's problem, wipes the node's intact drives, and gives health a second timeout |
| `StripeVolumeModelTest`, `roll_back_root` | Narrower, accepted | It cancels the anchors of fenced holders. A late anchor of a dropped root must refuse the volume (B5), which `RolledBackRootIsRefused*` tests for an ordinary anchor |
| `StripeVolumeModelTest`, the last sweep | Accepted | Fenced holders stop before it, since one could write a stripe afterward. The exact comparisons of bytes remain |
| `scripts/test` | Accepted | ASan omits `StripeCostTest`, which is new and counts operations. The release build runs it, and the model test collects under ASan |
| `rack_scenarios.cc` | Changed promise | After a failure, a partition from the hosts replaced the pause of the storage nodes, because a failover needs their metadata quorum (I1). Limits and seeds are unchanged |
| The two `FleetTest.Remirroring*` tests | Unchanged, but **their passes prove little** | [The fix's sample size](../bugs/remirror-targets-collide.md) was chosen because both pass with their default seeds. Of five seeds, one is below the regression limit and one gave no result |
| `StorageCpuOverloadTest.LargeMixedRequestsKeepTheirPaidRates` | Unchanged | Its default seed passes with log format 2 because the random sequence shifted. The bug is open, and `*WithOtherSeeds` shows it |
| `StripeKnownIssuesTest` (new) | Accepted | The setups are asserted. Its expected failures have `is_deterministic = false`, so none reports that its bug is fixed |
| `RestoreTest`, `RefusesTheVolumesIf*` | Stricter | The seed follows `TWINBLK_TEST_SEED`, with the same default. Both refusal tests also check the histories |

The random scenarios omit these faults on stripes. The chunk backend's draws are unchanged.

| Omitted | Verdict |
|---|---|
| Images | Accepted: the backend has none |
| `run_storage_destruction` | **A gap.** Its comment says that stripes have no `node abandon`, which is no longer true |
| `exchange_storage_devices` | **A gap.** It is the kind of fault in `RemountTest`. Only directed tests exchange drives |
| A drive of another cluster | **A gap.** Simulated drives have no label, and this reader found no real-process test of it on stripes |
| `inject_restore_faults` | **A gap.** `test_stripe_groups.py` has one directed restore |

## Repairs after the second reading of the stripe tests

These had no further reader.

- The rack test erases all three servers again, runs the `node abandon` that `status` advises, and verifies every block.
- `RepairLeavesTheMarginAfterARestart` shows the bug that filling the margin first had hidden.
- `replace_failed_drives` waits 3 s, as for a host, instead of a second timeout. It still accepts any injected damage as the cause.
- `test_other_versions_are_refused_and_kept` gives the write log version 3, because 2 is now supported.
- The exemption in `RootRandomFaultsTest` is unchanged.

## Review of the changes after 9f0760a5

A model that wrote none of these changes read them up to 50310ffc. It built and ran none of these tests.

| Test | Verdict | Reason |
|---|---|---|
| `RandomScenarioTest` | Weakened, repaired | Odd seeds got both encryption and a random tuning, so no seed ran the default configuration. Each combination now has a quarter of the seeds |
| `scripts/test` | **Weaker** under ASan | It runs 100 of the 300 random seeds there, and no `SeedRepeatsItsEventsExactly`. The release build runs all. The tests were not wrong; this saves time |
| `CommandBindingTest` | **Slightly weaker** | It ignored every change of a detached volume's lease. After an objection it exempts only the exact grant of a root lease, even one that a late call caused |
| `CloneFixture`, and `Scenario` with an odd seed | **Narrower** for plaintext | They now encrypt. After an objection, plaintext has a clone chain, a salvage and a flattening again |
| `LostBlocksFailUntilTheyAreWritten*` | Narrower, accepted | It skips a block whose bytes a moved replica left on a fourth server. The assertions are unchanged |
| `SilentWitnessStops*`, `LostWitnessRun` | Changed promise | Recovery from two crashes waits for the witness. `RecoveryFromTwoCrashesWaits*` asserts the wait and its end |
| The lost dirty log in `test_source_restart.py` | Changed promise | The migration may complete, but the guest must never run, under more faults. It no longer checks the volume's `problem` after `--commit` |
| `WriteThatOnlyALateWitnessSaw*`, `LostWriteOfFirstRelease*`, `LongPaidRateTest`, `RestartCompletesAlthough*` | Stricter | Expected failures became assertions, or got a lower limit. |
| `CpuShortfallIsShared*` | Stricter | Its fix was undone, with the new `DeepQueuesTake*`. It has its old expected failure again, and also checks the report and the recovery |
| `FleetTest.Remirroring*` | Stricter limits, on a corrected meter | The meter had counted destage as copying. The better figures are no gain in speed |
| `WrongChecksumOrRangeStagesNothing`, the volume model | Changed interface | A wrong checksum now fails the commit instead of the staging. The encoder verifies every page, of replicated stripes too. CRC32C input is no longer accepted or tested |
| The read count of `FakeStorage` | Accepted | Adjacent runs count as one operation, as `read_plan.cc` merges them |
| Two checkpoint tests of `DeviceSchedulerTest` | Deleted with their code | No storage node reached that pacing |
| `test_host_refuses_more_paid_iops_*`, `test_monitoring.py`, `DiffAcrossARevert*`, `RootWithUnknownFeatures*`, `test_command_line.py`, and the tests that search devices for data | As strict | They follow new defaults, fields and commands |
| `bench/performance.py` | Repaired | Deferred collection starts after about 40 s, so a short run paid for none. After an objection, `full-host` warms up for 60 s. The other scenarios still do for 5 s |

The emulated drive's parameters are unchanged. The reader saw no change that weakens a sync or TLS.

## Review of the changes after 094c9aa8

A model that wrote none of these changes read them up to 993fe71c. It built and ran nothing. Its full tables are in `bugs/reproducers.tar.xz`, as `second_reader/REVIEW.md`.

| Test | Verdict | Reason |
|---|---|---|
| Eight rate tests that pass only with some seeds | Weakened, restored | The lead had them declared as expected failures in advance, so that no merge could fail them. That was wrong, since they passed. They are strict again, and each miss has an added test with another seed |
| Two growth tests, Nova's rollback, `MissedDropTest` | Weakened, repaired | The 5 s limit, the 1 MiB of data and the wait for the root are back. The first reading of a grown size may be 512 bytes short, which the fix causes |
| `error_checker.cc` | **Weaker**, accepted | After two or more storage nodes were wiped, it accepts the refusal of a rolled-back root as well as that of a missing one. It does not check that root's group |
| `test_manager_that_missed_a_revocation_*` | **Weaker**, accepted | The expected failure wanted the first call refused. The test allows the promised 10 s, and also checks `metadata restore` |
| `ImageFromARolledBackEtcd*` | As strict | It expects the refusal instead of a timeout |
| `FragmentWriterTest`'s callback, two expected failures of `JointMetadataRollbackTest` | Not read | They followed the review. The callback skips a writer that is not constructed yet |
| About 15 new expected failures | **Cannot get worse** | Their values are Booleans. They do notice a fix |
| All others | As strict or stricter | |

Four changes before 094c9aa8 had no entry. `VerificationNamesEach*` had skipped the rosters, and covers them now. `SkippedDriveTest` checks the redundancy of a destage
that skips a full drive. `test_csi.py` still lacks a block volume that is read-only and writable at once, which the driver refuses. An assertion of `test_destroyed_storage.py` was
reversed, and has had no further review.

The reader broke seven of twelve arguments that no fix is possible. Each bug's file now names the fix that is left to try.

## Review of the changes after cd8e8948

A model that wrote none of these changes read them. It built and ran nothing. Its full tables are in `bugs/reproducers.tar.xz`, as `cd8e8948/second_reader/REVIEW.md`.

| Test | Verdict | Reason |
|---|---|---|
| `PlaintextInARecoveredLog*` | Weakened, repaired | Its setup needs a race that only half of the seeds have, and an added write satisfied the precondition with ciphertext. It now repeats the original setup until the race occurs |
| `EmptiedWitnessTest`, `OldFrontendDoesNotResume*` | Weakened, repaired | Their successors did not cover what remains. `RolledBackWitnessTest` does, and the second is back |
| `BudgetBelowOneSecond*` | **Weaker** | It no longer notices a fix, because 5 of 16 seeds reach the target. Its limit is unchanged. Its worst window fell from 0.56 to 0.31, on other seeds, probably by the smaller reserve |
| `test_socket_access.py` | Expected failure again | The fix that refused a second user beside root locked VMs out, so the assertion covers only an unprivileged first user |
| 17 tests that roll the metadata replicas back on purpose | **Weaker setup**, accepted | They also erase the drives' positions, so they test drives of an earlier release. No test checks that a refusal by those positions erases no moved group |
| `LaterEpochOfTheRestoredBranchHidesNoLostLog` | **Weaker**, accepted | Its workload pauses, since the root otherwise refuses the volume earlier. That order has no assertion |
| `CopyHasTheCodedStripesOfADestroyedRoot`, `CopyOfACloneWithoutARoot*`, `CloneSalvageTest` | Wrong before, accepted | They required blocks whose three replicas could all be destroyed. The first no longer has a stripe of several records |
| `WeakBlockTest`, `JointRollbackTest`, `HostThatMissedGrowth*`, `RepairLeaves*Margin*` | As strict for data | They follow new waits and a larger margin |
| `UnlistedVolumeDelaysNoDrain*`, `DeletedParentOfAnAbandonedClone*` | Now assertions | They wait 90 and 180 s, where the expected failures waited 40 and 120 s |
| About six new expected failures | **Cannot get worse** | They do notice a fix |
| The three edits that the previous review lacked | As strict or stricter | |
| All others | As strict or stricter | |

Of six arguments that no fix is possible, two hold: removed metadata replicas, and a stale block of 0.1.0 whose other replicas are destroyed. The others' files name the fix that is left to try.

## Review of the changes after 19871c9e

A model that wrote none of these changes read them, and the last commits before 19871c9e. It built and ran nothing. Its full tables are in `bugs/reproducers.tar.xz`, as `19871c9e/second_reader/REVIEW.md`.

| Test | Verdict | Reason |
|---|---|---|
| `*WithABudgetOfThreeSeconds` | Weakened, repaired | A changed schedule let its seed reach the target, and it was made nondeterministic. It is deterministic again, with the minimum of two seeds |
| `ReportedHighWaterMark*`, `RolledBackWitnessTest` | Weakened, repaired | The root's commit each second caused the refusal, so they passed without the marks. The owner is now cut off from the storage nodes, and a case of 12 s is added. The witness's limit fell from 11 s to 1 s |
| `test_manager_that_missed_its_revocation_*`, `StateDirectoryWarningTest`, `UnreadableBlockThatIsNotConverted*` | Weakened, repaired | Their 10 s of queries and their limits of 30 s are back. `VolumeHealthTest` has the advice for an ordinary volume |
| Three cases of `HostBranchRestoreTest` | Weakened, repaired | They could pass without a conflict, and now assert the journaled update |
| `RemovedManifestOfAnEarlierRelease*` | Weakened, repaired | Its successors use that release's real format, but lacked its unmet target. `RemovedManifestIsReportedBesideADamagedBackup` has it |
| Six tests of commands without the metadata replicas | **Weaker**, accepted | They expect a timeout where a host confirmed the command, which was the bug. What survives is asserted as before |
| `OldFrontendDoesNotResume*` | As strict | Together with `test_offered_features.py`, which shows the refused load on QEMU 7.2 with `STATUS` hidden |
| Two tests of repeated writes, `SharesLeaveSpaceForWaitingData*` | Removed with their reverted fixes | They were added after 19871c9e. Their bugs have expected failures |
| Twelve expected failures that could not get worse | Stricter | They got a limit or a safety assertion. Three were seen to fail with a worse product |
| `CommandWhileNoDriveIsWritable*`, `HostThatRestartsBeforeTheFirstSurvey*`, `UndrainThatOnlyItsNode*` | **Can hardly get worse** | They do notice a fix |
| All others | As strict or stricter | `RefusalByTheDrivePositions*` now checks that such a refusal erases no moved group |

`test_foreign_state_is_refused_and_still_serves_its_own_cluster` then failed once in its setup: only one of its two hosts had a usage journal, and `exchange_files` required equal names.
It now exchanges all files that match. Its assertions, timing and workload are unchanged.

`LogLivenessTest.SealDoesNotWaitForIndex` depended on the random choice of its last mirror. With the other choice the fragment has no witness, the added host causes a new fragment, and the seal rightly
removes that empty one. The test now writes a block into whichever fragment is open. Its assertions and limits are unchanged.

Shorter commands ([command-latency.md](command-latency.md)) exposed these tests, whose setup rested on a command's duration or on chance. Their final assertions are unchanged.

| Test | Cause | Change |
|---|---|---|
| `MissedDropTest` | The fence overtook the unacknowledged write that should become the tail, so there was none | It waits 20 ms for that write, and asserts the tail |
| `DriveCommandWaitsForTheMetadataReplicas` | Its first drain was expected to exceed 300 ms, and now completes | That drain must succeed |
| `LiftedVolumeDoesNotWaitForADrainedWitness` | The witness, which should have no commit mark, was by chance also that of the first volume | That host becomes the owner |
| `StorageNodeCanBeSwitchedOffAfterRemoval` | The members confirm a group's last version shortly after the removal. With 98acf307 it failed too, for 6 of 43 start times | It reads the status after 1 s, which is 14 s before any replacement |
| `CutThatANewHolderHasPassedIsNotUsed` | The new host's backend client could choose the paused manager, and the cut's call then timed out before the tested check. With 98acf307 it failed for 3 of 8 seeds | That manager refuses the host's connections. 12 of 12 seeds reach the check |

## Review of the changes after 98acf307

A second reader (a model) that wrote none of these changes read them. It built nothing, and ran four rate scenarios of cd43a031 with 32 seeds. No earlier row of the rate baseline changed.

| Test | Verdict | Reason |
|---|---|---|
| The sanitizer build in `scripts/test` | **Weaker** | It runs half of the random seeds or fewer, and omits 13 rate scenarios ([ci-time](ci-time.md)). The release build runs all |
| `OverloadedCpuSealsNothing` | **Weaker**, accepted | It forbade a seal for 5 s, and its successor for 3 s, since a slow mirror now moves. That one counts the moves exactly, and another forbids a seal for 10 s when all hosts are slow |
| `OverloadedCacheDeviceSealsNothing` | Unchanged | It passes only because it ends before the move at 3 s |
| `delay_copy_steadily` | Broader, but rarer for devices | Only a third of these faults slow a device. The seeds must still reach `mirror.slow_copy_detected`, and six more probes |
| `BackendCapacityIsThatOfTheSaturatedDevices` | As strict | The limit is the same, and the former writer rarely saturated a drive. It no longer covers writes, which `ReportedCapacityIsNear*` does |
| `RestartCompletesAlthough*` | Stricter | Its limit fell from 90 to 75 s. It no longer notices a fix |
| `StorageNodeCanBeSwitchedOffAfterRemoval` | **Slightly weaker**, accepted | It allows a problem in `status` for 1 s after the removal, which 98acf307 had too |
| The other four tests of the preceding table | As strict | Their setups now establish what their assertions need |
| `StripeCostTest`'s fake store | As strict | It counts the gaps that the collector used to read. The real client reads larger ones, so the test understates device bytes by up to a sixth, as before |
| The two model tests of volumes | As strict for data | They compare the usage only after a forced merge. `MapRunsTest` bounds the error before it |
| The backup tests of damaged objects | Unchanged, but **they show less** | The fake store's fingerprint reveals their damage. Damage that a store hides can now reach new backups for seven days, as the changelog says |
| `ReleasedVolumeTest`, `ReleaseCollectsToTheIdleAllowance`, `DetachCollectsTheGarbage` | Stricter | Every release collects again |
| Two expected failures of `slow_cache_device_test.cc` | Stricter | They are assertions |
| Two cases of `StripeDestageTest` | As strict | They write more to start a span |
| All others | As strict or stricter | |

Some new tests were relaxed while their features were developed, and their commits give no reason.

| Test | Change | Now untested |
|---|---|---|
| `ReadMissesThatDoNotFit*` (bfb72c0a) | Its writer pays for 30 times its load, and a mean replaced the worst window | A writer at its paid rate beside a saturated ingress |
| `LongerRouteIsNotTakenForAQueue` (25b505f8) | A mean of 0.95 replaced a worst window of 0.9 | That window |
| `BystandersKeepTheirRatesDuringRemirroring` | The bystanders pay for 400 IOPS instead of 1,200, and re-mirroring may take 30 s instead of 12 | Re-mirroring beside that higher load |
| `ProblemThatOnlyTheHostKnowsIsReported` (c8eb6815) | An unwritable journal replaced a stalled read | A stalled request in a summary. By reading, it is reported |
| `B10ReadOutlivesAnAncestor*` (45c85cc3) | Its managers keep running when a storage node fails | That read without a manager |

The general random and rate scenarios have neither time-limited long spans nor backend work on a shard. `LongSpanFaultTest` and `test_back_threads.py` are the fault tests that name them.

**Two figures became worse by less than the rate tests' threshold.** Their cause is open.

| Figure | Seeds of 32 that miss, in the baseline | In cd43a031 |
|---|---|---|
| `OverloadTest/HostCpu`, the small volumes' worst window | 2 | **10**. The median fell from 0.927 to 0.915 |
| `GoodputReturnsAfterFaults/22`, the large volume's window afterwards | 1 | **5**. The small volumes' misses fell from 31 to 8 |

**Promises.** No invariant is weaker than at 38b6b234. The guarantees' exceptions of 1.2 s, of 19 s and for a storage failure without a manager were known issues there.
Three stalls are longer than there, and exceed the guarantees' 200 ms: a path that passes only heartbeats, a hung device before finalization, and a pause behind long round trips.
The first two can also exceed the 1.2 s after repeated failures. The known issues now list them.

The commits through 9d83a94f changed no further assertion. `BusyMirrorIsReplaced` and `RemirroringOfTwoLostHosts*` had failed, and the product was changed for both. The second fix slows
re-mirroring by a tenth. The rate scenarios above were not repeated after the last changes of the spans and of the failure detector.
**At that commit one more promise was false,** by an independent tester's runs: after a pause of the owner and then its loss, the takeover could wait 3.5 s, so a crash of the mirror after 2.5 s refused the volume.
