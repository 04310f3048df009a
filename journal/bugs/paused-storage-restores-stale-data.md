# A pause after a restore let outdated replicas serve

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`paused_storage_restores_stale_data.py`.

## Cause

[The wait for other holders](discarded-branch-serves-stale-data.md) ignored suspended nodes, and nodes that the restored map did not list.

## Fix

The restore adds the storage nodes of the discarded branch to the map. Reads wait while two unreachable nodes may have unmerged data, until they
return or are removed. After a refusal they do not, so that a salvage works without the lost nodes.

## Test

`DiscardedMapRestoreTest.ReadsWaitForAHolderThatFailsAfterItsReport` failed before the fix.

## Costs

An added node that is destroyed between its report and its registration stays listed as unavailable until a node with its name starts.
