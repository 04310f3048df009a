# A restore trusts outdated state directories (open)

**Found by** an independent tester (a model) of the latest fixes, with `older_etcd_hides_rolled_back_journals.py` and `outdated_state_directories_lift_refusal.py`.
In both, the restore refuses nothing, omits a confirmed volume, and serves a grown one at its old size. The devices show the rollback, and the health is `ok`.
These are the third and fourth gaps that testers found in the fix of [joint-metadata-rollback](joint-metadata-rollback.md). 094c9aa8 detects neither case.

**Cause**, by the tester's reading. `compare_log_epochs()` uses the devices' evidence only while etcd is the intact source. `has_outdated_replica()` blocks a lift only while
a node offers the replica that was refused, so any other copy passes.

**The fix that is left to try** replaces those cases by one rule: every merged plan, whatever its source, must contain the volume ids and epochs that the devices
report. Nothing was tried yet.

**Tests.** `JointMetadataRollbackTest.DevicesShowItAlthoughEtcdIsEmpty` and `NewerButOutdatedStateDirectoriesLiftNothing` are expected failures. No volume is refused
in either, so they cannot get worse.
