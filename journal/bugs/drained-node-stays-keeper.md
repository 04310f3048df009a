# `node drain` finished while commands depended on the node

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`drained_node_stays_keeper.py`. It was a regression of [the joint consensus](returning-keepers-hide-added-ones.md).

## Cause

The other keepers had no quorum, so no change began, and the old set confirmed the drain.

## Fix

The drain waits until the node has left the keepers, and says why.

## Test

`AddedKeeperTest.DrainWaitsWhileCommandsDependOnTheNode`.
