# Removed keepers confirm commands on a rolled-back etcd

Found by a model while it designed [the joint consensus](bug-returning-keepers-hide-added-ones.md). An operator removes silent keepers, and the others
confirm commands. etcd is then rolled back past the removal, and only the removed nodes run. They confirm commands too, and a restore keeps one branch.

## Fix

A removal no longer stands in for a keeper's answer. Only `--accept-metadata-loss` does, and the failure model assumes that such a node
does not return to a rolled-back etcd. Dropping the replacement altogether was tried: a lost quorum then stops commands for good.

With the flag no rule can help. In one run storage1 and storage2 are stopped, etcd is copied, storage1 is removed, the others confirm a
command and are destroyed with the hosts, and etcd returns to the copy. In the other, the same machines are destroyed right after the copy.
etcd, storage1 and storage2 have identical bytes. The second run has lost one rack of keepers and must confirm commands; the first must not.

## Test

`AddedKeeperTest.RemovalWithoutAcceptedMetadataLossCreatesNoSecondQuorum` replaces the expected failure.
