# A restore waited for a removed host

Found by an independent tester (a model), whose part was "review of the restore fixes". The script is
`restore_waits_for_removed_host.py`. After a restore that refused every volume, the next one timed out.

## Cause

The plan for [a lift](refusal-is-permanent.md) waited for every node of the old backup.

## Fix

Nodes that were removed since count as lost.

## Test

`UnprovenRestoreTest.RestoreDoesNotWaitForAHostThatWasRemovedMeanwhile` failed before the fix.
