# Nodes that join after a rollback hide the missing nodes of the discarded branch

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is `restore_miscounts_added_nodes.py`.
Two hosts joined on each branch, and no replica or backup listed those of the discarded one. The restore did not wait for them, and their volume was served stale.

## Cause

[The count of a discarded branch's nodes](bug-restore-skips-added-nodes.md) is compared with all known nodes, including those that the branch never had.

## Status

Open; no fix was built. A node's record does not show when it joined, since a restart or a planned stop also changes its revision. Ignoring
every changed record would make ordinary restores wait for nodes that do not exist. A fix needs the revision of the first registration in the record.

## Test

`AddedNodeRestoreTest.NodeOfTheRestoredBranchHidesNoMissingNode` is an expected failure.
