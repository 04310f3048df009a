# A branch that only hosts knew overrode confirmed commands

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`host_branch_overrides_confirmed_commands.py`. After a rollback, a restore served another volume's data, revived a
deleted volume or undid an update.

## Cause

A position names only its last term. If that begins after the source's end, it looks like a continuation.

## Fix

Such a report counts as diverged if one of its records cannot follow the source's: the id is deleted or has another
name, or the epoch or size is lower. An update from another branch is taken only if the branch point is known.

That left changes of one volume on both branches. A node now also keeps the last 128 terms, which a manager sends when
the term changes, so its report shows the exact revision at which it left the source. The volumes that it changed since are refused,
except for updates that the source does not contradict. If the source's branch has no command, the node's later records still
continue it, since a refusal of one volume cannot be lifted. Two hosts can also diverge after the source's end, so the merge
compares their terms for each key.

Sending the terms in every position would have enlarged each control message. A hash of the history cannot show where two
histories part. With more than 128 terms after the source's end, the node counts as diverged. A journal from an earlier
release has no terms until the next one begins, and gets only the first check.

## Test

`HostBranchRestoreTest` and `RandomRestoreTest.BranchesOfTheHistoryUndoNoConfirmedCommand`.
