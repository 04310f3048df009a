# A restore prefers an undrain to a later drain

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`restore_undoes_repeated_drain.py`. It is a regression of [the undrain that its node confirms](returning-keepers-hide-added-ones.md). No data is lost.

## Cause

After a rollback the node is still draining, so the drain writes nothing, and the restore sees only the undrain on the discarded branch. Also, a
repeated undrain needs a quorum, because it cannot tell whether the node had been removed.

## Fix

A drain of a draining storage node rewrites its record once in each term, since a term begins after every rollback. An undrain that its node
may confirm stores its term in the record, so a repetition in that term is confirmed in the same way.

A flag in place of the term would have let a repetition on a rolled-back etcd succeed beside a drain that a quorum had confirmed.

## Test

`UndrainedKeeperTest.DrainAfterTheRollbackRemains` and `RepeatedUndrainSucceeds` failed before the fix. The script no longer exists.

## Costs

After a manager's restart or an outage of etcd, a repeated undrain needs a write quorum like any other command. If two branches have a
command for one node, the restore cannot order them and keeps that of the selected branch.
