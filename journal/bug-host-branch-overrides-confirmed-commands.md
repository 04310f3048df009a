# A branch that only hosts knew overrode confirmed commands

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`host_branch_overrides_confirmed_commands.py`. After a rollback, a restore served another volume's data, revived a
deleted volume or undid an update.

## Cause

A position names only its last term. If that begins after the source's end, it looks like a continuation.

## Fix

Such a report counts as diverged if one of its records cannot follow the source's: the id is deleted or has another
name, or the epoch or size is lower. An update from another branch is taken only if the branch point is known.

Records without such a contradiction are still merged, so a change of the same volume can be undone, and a volume that both
branches created under one name and id gets the hosts' record. Positions would need the earlier terms; that was not tried.

## Test

`HostBranchRestoreTest`. Three failed before the fix, and `UpdateOnTheShorterBranchIsNotUndone` is an expected failure.
