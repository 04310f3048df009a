# Deleting an apparent leftover during a refusal deleted a published volume

**Found by.** An independent tester (a model) of the operator's tools, by reading. A simulation confirmed it.

**Symptom.** The metadata backup was taken during a restore or import. A refusing restore lists the volume as `incomplete-*` again, which the guide
describes as a leftover. `volume delete` succeeded, and after the lift the published volume was gone.

**Cause.** The record was older than the rename. The transfer commands already left such a volume alone, but `volume delete` did not.

**Fix.** It refuses an unverified volume with a staging name until the refusal is lifted or abandoned.

**Cost.** A real leftover keeps its space until then.

**Test.** `StagingVolumeRestoreTest.PublishedVolumeIsNotDeletedUnderItsStagingName`.
It fails with the fix reverted.
