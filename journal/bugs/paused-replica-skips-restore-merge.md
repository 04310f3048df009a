# A paused replica served old data after a restore

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`paused_replica_skips_restore_merge.py`.

## Cause

[The wait for the merge](discarded-branch-serves-stale-data.md) ignored an in-sync replica that missed a poll.

## Fix

Such a replica delays the group's reads like an unmerged holder. One case remains, by reading and without a test: a replica that is
suspended, is the only unreachable node, and cannot be evicted.

## Test

`GroupHoldersTest.UnprovenGroupWaitsForAReplicaThatMissedThePoll`.
