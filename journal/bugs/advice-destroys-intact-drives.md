# After a former state directory returned, the advice destroyed intact drives

An independent tester (a model; part: operator's tools) saw it once, and had no script. After `--abandon-refusals` the nodes got their former state directories
back, and the managers refused them. The warning said to empty each device, and `status` offered `node abandon --accept-data-loss`, which did not reject those running nodes.

**Cause.** The warning assumed that such a node had been declared lost. The groups' health cannot tell a refused node from a silent one.

**Fix.** The warning names both cases. `node abandon` rejects a node that the manager has refused within 5 s; a node without drives can be stopped first.

**Also.** The same tester saw a restore repeat a generation number after an immediate rollback of etcd. A restore now has the replicas and drives store its position
before it returns, if they answer.

**Tests.** `JointMetadataRollbackTest.DrivesOfNodesWithFormerStateDirectoriesAreNotAbandoned` and `RollbackPastARestoreIsDetected`.
Each fails with its part of the fix reverted.
