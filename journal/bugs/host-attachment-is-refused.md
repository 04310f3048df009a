# A restore refused a volume whose attachment only hosts knew

Found by a model in the simulator. With the keepers down, a volume was attached, and etcd was rolled back across that command.

## Cause

The restore refused every volume that a discarded branch had changed, even if no other branch had.

## Fix

The restore takes the latest reported record if all of these hold:

| Condition | Otherwise |
|---|---|
| One term of one branch made every change | The volume may have had two owners |
| No node is lost, and the record's hosts have their journals | A later record may be unknown |
| Neither branch changed those hosts' records | A copy may name another process or device, or a removed host |
| The selected branch confirmed no `attach`, `detach` or `migrate` that changed nothing | The restore would undo that command |

Such a command wrote nothing, so it now writes the key `unchanged-attachment` once in each term.

## Test

`HostBranchRestoreTest.AttachmentThatOnlyHostsKnowOutlastsARollback` failed before the fix.
`AttachmentThatOnlyHostsKnowDoesNotUndoALaterDetach` checks the last condition. The first version missed `migrate`, as an
independent tester (a model) showed with `restore_undoes_migration_abort.py`; `AttachmentThatOnlyHostsKnowDoesNotUndoALaterAbort` checks that.
