# An attached volume waits after its rolled-back drives were abandoned

**Found by** an independent tester (a model; part: record), with `multiple_rack_loss_model`.

**Symptom.** All replicas of a root were rolled back, and the operator ran `node abandon --accept-data-loss`. A volume that stayed attached was not refused. Its destage and then its writes
waited. Its salvage works, and its next lease is refused.

**Cause.** The command gives up only silent drives. A holder stops waiting for its last root only when no drive that stored it is a member, and these still are.

**Fix.** An accepted abandonment increments a counter of each answering drive of the named nodes. A holder whose root all replicas lack ends if a counter has changed since its last commit. That erases nothing:
the next lease is refused below the anchor, and serves again if the drives' current contents return.

**Rejected.** Marking the groups that report refused commits, since an idle holder has sent none when the command runs.

**Tests.** `RunningHolderEndsAfterTheAbandonmentOfRolledBackDrives` and `HolderWaitsForDrivesThatWereRolledBackAfterAnAbandonment` failed before.
