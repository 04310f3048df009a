# A restore on a full backend stopped reads

**Found by.** An independent tester (a model) whose part was "restore". Script:
`full_backend_never_catches_up`.

**Symptom.** Up to 63% of the reads of an idle volume hung after `metadata restore`.

**Cause.** A restore starts the same catch-up as a restart. [That
entry](full-storage-restart-blocks-reads.md) has the fix and the test.
