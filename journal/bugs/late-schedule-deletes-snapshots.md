# A late call recreated a deleted schedule, which deleted snapshots

**Found by.** A tester (a model), on real processes.

**Symptom.** A manager was paused during `schedule set --keep 1`, which the command line completed elsewhere. The operator raised the count and later deleted the schedule.
The manager resumed, stored the first schedule again, and seven snapshots were deleted.

**Cause.** The schedule calls had no binding. A setting had seemed harmless to repeat, but this one deletes data.

**Fix.** They are bound, and count as updates of the volume. A deleted schedule leaves no record, so its own revision could not show the later commands.

**Test.** `LateCallDoesNotRecreateADeletedSchedule`.
