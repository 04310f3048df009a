# `node remove` finished while commands depended on the node

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`removed_node_stays_keeper.py`.

## Cause

[The wait of `node drain`](drained-node-stays-keeper.md) was missing in this command.

## Fix

It waits too, after it has marked the node as removed, because that mark is what lets the keepers change without a silent node.

## Test

`AddedKeeperTest.DrainWaitsWhileCommandsDependOnTheNode`.
