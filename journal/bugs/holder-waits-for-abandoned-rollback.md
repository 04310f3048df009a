# An attached volume waits after its rolled-back drives were abandoned (open)

**Found by** an independent tester (a model; part: record), with `multiple_rack_loss_model`.

**Symptom.** All replicas of a root were rolled back, and the operator ran `node abandon --accept-data-loss`. A volume that stayed attached was not refused. Its destage and then its writes
waited. Its salvage works, and its next lease is refused.

**Cause.** The command gives up only silent drives. A holder stops waiting for its last root only when no drive that stored it is a member, and these still are.

**Not tried.** The command could mark the root groups whose members report refused commits, and a holder would end at that mark.

**Test.** `RunningHolderEndsAfterTheAbandonmentOfRolledBackDrives` is an expected failure. It also checks that the commit never succeeds, and that the health names the rollback.
