# A restore trusted outdated state directories

**Found by** an independent tester (a model) of the latest fixes, with `older_etcd_hides_rolled_back_journals.py` and `outdated_state_directories_lift_refusal.py`.
In both, the restore refused nothing, omitted a confirmed volume, and served a grown one at its old size. The devices showed the rollback, and the health was `ok`.
These were the third and fourth gaps that testers found in the first fix of [joint-metadata-rollback](joint-metadata-rollback.md).

**Cause.** `compare_log_epochs()` used the devices' evidence only while etcd was the intact source. `has_outdated_replica()` blocked a lift only while
a node offered the replica that was refused, so any other copy passed.

**Fix.** Every plan, whatever its source and also for a lift, must contain the positions on the drives and the volumes in the write logs.
The positions are new; see the second fix in that file. The logs also cover a history that an earlier release wrote.

**Rejected on paper.** The highest id among the roots is no such evidence. A creation writes the root before the replicas have the record, so an ordinary
loss of etcd at that moment would refuse every volume.

**Tests.** `JointMetadataRollbackTest.DevicesShowItAlthoughEtcdIsEmpty`, `NewerButOutdatedStateDirectoriesLiftNothing`, `RefusalOutlastsTheDrivesThatShowedIt`
and `LogShowsItIfTheDrivesHaveNoPosition`.
Each fails with its part of the fix reverted.
