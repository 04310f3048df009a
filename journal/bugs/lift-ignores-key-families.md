# A lift revived a deleted schedule, and undid other commands

**Found by** an independent tester (a model; part: upgrade), with `restored_schedule_deletes_snapshots`. After a refusal
and its lift, a deleted schedule ran again with `--keep 1` and deleted eight snapshots. A second tester (a model; part:
operator's tools) showed with `lift_undoes_rename` that a volume lost a name that it had taken from a later one, and
found by reading that the ended export of a deleted volume returned.

**Cause.** The merge began with the backup's keys, and replaced only the families that it listed. It also chose each
name while the stale names of later volumes were still there.

**Fix.** Lifted volumes get the schedules of the verified history, and a refused volume's schedules cannot be changed.
The lift merges `abandon_count` and `conversion/images/`, ends outdated exports, and erases the refused names first.
`merge_rules.cc` lists every family of keys, and each simulated replacement of etcd fails on a key without a rule.

Two omissions remain. The lift keeps the refusal's flags of single drives. It also unites the revocations, and so undoes
a `certificate reinstate`: a three-way merge would instead undo a `certificate revoke` that found the name already
revoked. `RefusalLimitsTest` shows both as expected failures.

**Test.** `LiftedRecordsTest` and `MergeRulesTest`.
