# A repeated `drive remove` of a lost drive failed

**Found by.** An independent tester (a model) of the stripes. Script: `repeated_drive_remove_fails`.

**Symptom.** The repetition exited with "has no drive".

**Cause.** The controller deletes the entry of a removed, absent drive.

**Fix.** The table's header keeps the last 64 deleted ids, for which a drain or removal succeeds. Any other unknown id still fails, since an operator would pull a drive after a mistyped one.

**Test.** `ChangingDrivesTest.RemovalOfALostDriveCanBeRepeated`.
