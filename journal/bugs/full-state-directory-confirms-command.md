# A host confirmed a command that it could not journal

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`full_state_directory_confirms_command.py`. A restore undid a resize.

## Cause

The host answered after a failed or stalled write too.

## Fix

Without a quorum, the manager asks the host what its file holds. Adoptions no longer wait for the file.

## Test

`RestoreFaultTest.HostWhoseJournalFailsConfirmsNoCommand`.
The test fails with the fix disabled.
