# Removed keepers confirm commands on a rolled-back etcd

Found by a model while it designed [the joint consensus](bug-returning-keepers-hide-added-ones.md). An operator removes silent keepers, and the others
confirm commands. etcd is then rolled back past the removal, and only the removed nodes run. They confirm commands too, and a restore keeps one branch.

## Status

Open; no fix is possible while a removal may replace a quorum. The returning nodes and etcd are in exactly the state that they would have
without the removal, in which they must confirm commands, because only one rack is down. Without such a removal, the loss of a quorum would stop commands for good.
A trial in which a removal did not replace a keeper's answer failed `AddedKeeperTest.TheyCountOnceALostKeeperIsRemoved`, and was dropped.

## Test

`AddedKeeperTest.RemovedKeeperThatReturnsToARolledBackEtcdConfirmsNothing` is an expected failure.
