# After a restore with one lost storage node, one pause let outdated replicas serve

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`lost_plus_paused_node_serves_stale.py`.

## Cause

[Reads waited for two unreachable nodes](paused-storage-restores-stale-data.md), because each write is on two. A lost node did not count
if the map did not list it, if it ran on an empty device, or once it was removed.

## Fix

While a group is unproven, the map lists the nodes that the restore lacked and those whose device has changed. They count together with the
nodes that were removed since the restore. Reads then wait for a single unreachable node, until it returns or is removed.

## Test

The three tests `DiscardedMapRestoreTest.ReadsWaitForOneHolderIf*` failed before the fix.

## Costs

The placement map has a new field. A node that has only lost its state directory counts as lost too.
