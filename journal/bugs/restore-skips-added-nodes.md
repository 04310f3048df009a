# A restore did not wait for nodes that joined on a discarded branch

Found by an independent tester (a model), whose part was the review of the restore fixes. The scripts are
`restore_skips_added_storage_nodes.py` and `restore_skips_added_hosts.py`. Those nodes had the only current data. The volume was
served stale, and `status` later advised to empty their devices.

## Cause

The restore knew only the nodes of the selected source.

## Fix

It also waits for the nodes of the other sources, and counts them when it decides whether every write is present. No source may list such a
node, so each position has the number of registered nodes, and the restore waits until it knows that many. A volume is refused if another
source shows its log on hosts that are all lost.

## Test

The first four tests of `AddedNodeRestoreTest` failed before the fix.

The first version also refused a volume for a fragment from before the branch, which the selected history had destaged. An independent tester (a model)
showed that with `restore_refuses_moved_volume.py`, and `FragmentFromBeforeTheBranchRefusesNoMovedVolume` checks it. Only a fragment
with a later epoch than the restored record, or on an added host, now counts. So a lost log on older hosts goes unnoticed if the selected branch raised the epoch as far.

## Costs

Positions have a new field. A node that was added and removed on a branch without a source has to be named with `--lost-node`.

## Epochs of two branches

That comparison of epochs was wrong, since each branch counts by itself. The record now has the revision that opened its last fragment,
as [a node's](restore-miscounts-added-nodes.md) has that of its registration. A fragment that opened after the branch refuses the
volume unless all its hosts have their journals. `LaterEpochOfTheRestoredBranchHidesNoLostLog` was an expected failure.
