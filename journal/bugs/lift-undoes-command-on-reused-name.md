# A lift returns a name that was deleted during the refusal

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`lift_undoes_command_on_reused_name.py`. A volume was deleted and created again after the backup. During the refusal, `volume delete` or
`volume update` of its name succeeded. After the lift, the name denoted an unchanged volume. No data is lost.

## Cause

The commands act on the obsolete volume that the backup lists. The lift adds its successor.

## Fix

The deletion of a refused volume or an incomplete image records its name, and a lift returns another object of that name as `NAME-ID`.
So the name stays deleted, and a later `volume create` of it gets an empty volume. The lift applies an update of the obsolete volume to its successor.

| Rejected fix | Harm |
|---|---|
| Delete the successor at the lift | An operator who salvages the obsolete volume, finds it empty and deletes it destroys the real data |
| Reject commands on refused volumes | A full backend can then not be salvaged volume by volume |

## Test

`ReusedNameRestoreTest.DeletedNameDoesNotReturn` and `UpdateAppliesToTheSuccessor` failed before the fix. The script no longer exists.

## Costs

The successor's data stays allocated until an operator deletes `NAME-ID`.
