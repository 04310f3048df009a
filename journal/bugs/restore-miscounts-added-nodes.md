# Nodes that join after a rollback hide the missing nodes of the discarded branch

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is `restore_miscounts_added_nodes.py`.
Two hosts joined on each branch, and no replica or backup listed those of the discarded one. The restore did not wait for them, and their volume was served stale.

## Cause

[The count of a discarded branch's nodes](restore-skips-added-nodes.md) is compared with all known nodes, including those that the branch never had.

## Fix

A node's record has the revision of its first registration. For each discarded term, the restore counts only the nodes that joined
before the branch, that a source shows in that term's history, that report from it, or that the operator names as lost.
Ignoring every changed record instead would have made ordinary restores wait for nodes that do not exist.

A transaction does not know its revision, and the manager's latest one is only a lower bound, which a branch could follow. So the
field is zero in the first write, and each read replaces zero by the key's revision. Older records thus get an upper bound.

## Test

`AddedNodeRestoreTest.NodeOfTheRestoredBranchHidesNoMissingNode` was an expected failure.
