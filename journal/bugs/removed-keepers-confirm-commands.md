# Removed keepers confirm commands on a rolled-back etcd

Found by a model while it designed [the joint consensus](returning-keepers-hide-added-ones.md). An operator removes silent keepers, and the others
confirm commands. etcd is then rolled back past the removal, and only the removed nodes run. They confirm commands too, and a restore keeps one branch.

## Fix

A removal no longer stands in for a keeper's answer. Only `--accept-metadata-loss` does, and the failure model assumes that such a node
does not return to a rolled-back etcd. Dropping the replacement altogether was tried: a lost quorum then stops commands for good.

A manager's stored revocations were the last evidence, since a removal revokes the node. They kept that node out only until another revocation on the rolled-back etcd
had a higher revision, and queries answered from the old records meanwhile. A manager that starts on an etcd which lacks its stored revocations now records a rollback.
`ManagerThatStoredARemovalDetectsItsRollback` shows it.

If the managers lose their state directories too, no rule can help. In both runs the hosts, storage1 and storage2 are stopped, and etcd is copied. In the first, storage1 is removed,
and storage0, storage3 and the added nodes confirm a command. Then, in both, those nodes and the managers' state directories and audit logs are destroyed, and etcd returns to the copy. All survivors
have identical bytes. The first run must refuse, since a confirmed command is missing. The second has lost one rack of keepers and must answer.

## Test

`AddedKeeperTest.RemovalWithoutAcceptedMetadataLossCreatesNoSecondQuorum` shows the first fix. `NodeRemovedWithAcceptedLoss*` is the
expected failure of what remains.
