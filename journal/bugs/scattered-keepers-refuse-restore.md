# A restore refused every volume although every node was present

Found by a new random simulation, which rolls etcd back several times while different nodes run. About 7% of its seeds ended in
a refusal that nothing could lift.

## Cause

The keepers had followed several branches, so none had a quorum of them. [A branch counted as harmless](idle-branches-refuse-restore.md) only if it had
no command, even an unconfirmed one.

In one more seed of 2,800, the restore preferred the rolled-back etcd to the replicas. Their nodes had seen a term that began after etcd's end,
and so seemed to support it.

## Fix

A command can have been confirmed only if a write quorum of replicas leaves the source at the same point, with a command after it. The restore
prefers a source without such a quorum, and that proves it if every keeper is present. A node supports a source only if its replica is compatible too.

## Test

`RandomRestoreTest.BranchesOfTheHistoryUndoNoConfirmedCommand` and `RestoreSourcesTest` failed before the fix.

That simulation does not check the requests of a volume that ends as refused. In 2 of 600 seeds, a fenced host resumed on a rolled-back etcd while every
witness was stopped, and acknowledged writes. No running process could know of the fence, and the restore refused the volume.
