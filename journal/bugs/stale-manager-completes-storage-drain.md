# A drain called a storage node empty while it held groups

An independent tester (a model) found it in its part `operations`. The script is `stale_manager_completes_storage_drain`.
A manager that had been cut off from etcd printed `is empty and can be switched off` for a node with 19 groups.

**Cause.** It counted the groups in its cached table. `node remove` and `drive drain` used the same copy.

**Fix.** All three read the current table first. Another manager could still have added a group from a plan that
preceded the drain, so the placement's transactions now compare the revision of the nodes' flags.

**Test.** `DrainDependentsTest.ManagerThatResumesDoesNotCallAStorageNodeEmpty`. No test forces the second race.
