# An evacuation waited five minutes for a migration's dead source

**Found by.** An independent tester (a model) of the clients: `evacuation_waits_for_dead_migration_source.py`.

**Symptom.** A compute node dies as the source of a live migration. Nova's evacuation deletes the destination's attachment, which hung in the driver until its timeout, and ended in `ERROR`.

**Cause.** `AbortMigration` committed at once, and then waited until the source served the volume.

**Fix.** It waits for that only if the source answers a ping within 3 s. The phase `aborted` does not depend on the source, and a volume that must first return from the destination still waits for the seal.

**Cost.** `--abort` can succeed while the source restarts. Its guest's requests wait until it is back.

**Test.** `MigrationTest.AbortDoesNotWaitForADeadSource`.
