# Removed keepers confirm commands on a rolled-back etcd

Found by a model while it designed [the joint consensus](returning-keepers-hide-added-ones.md). An operator removes silent keepers, and the others
confirm commands. etcd is then rolled back past the removal, and only the removed nodes run. They confirm commands too, and a restore keeps one branch.

## Fix

A removal no longer stands in for a keeper's answer. Only `--accept-metadata-loss` does, and the failure model assumes that such a node
does not return to a rolled-back etcd. Dropping the replacement altogether was tried: a lost quorum then stops commands for good.

With the flag no rule can help. In both runs the hosts, storage1 and storage2 are stopped, and etcd is copied. In the first, storage1 is removed,
and storage0, storage3 and the added nodes confirm a command. Then, in both, those nodes and the managers' audit logs are destroyed, and etcd returns to the copy. All survivors
have identical bytes. The first run must refuse, since a confirmed command is missing. The second has lost one rack of keepers and must answer.

## Test

`AddedKeeperTest.RemovalWithoutAcceptedMetadataLossCreatesNoSecondQuorum` replaces the expected failure.
