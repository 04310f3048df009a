# A lift returns a name that was deleted during the refusal

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`lift_undoes_command_on_reused_name.py`. A volume was deleted and created again after the backup. During the refusal, `volume delete` or
`volume update` of its name succeeded. After the lift, the name denoted an unchanged volume. No data is lost.

## Cause

The commands act on the obsolete volume that the backup lists. The lift adds its successor.

## Status

Open; no fix was built, because each of the three is worse than the bug. The refusing generation cannot tell an obsolete record from a current one.

| Fix | Harm |
|---|---|
| Apply the command to the successor at the lift | An operator who salvages the obsolete volume, finds it empty and deletes it destroys the real data |
| Reject commands on refused volumes | A full backend can then not be salvaged volume by volume |
| Return the successor under another name | The volume still returns, and its guest's configuration no longer finds it |

## Test

`ReusedNameRestoreTest.DeletedNameDoesNotReturn` is an expected failure.
