# A drive that replaced an already rebuilt one was never used

**Found by.** An independent tester (a model) of the stripes. Script: `replacement_drive_is_never_used`.

**Symptom.** The new drive stayed at 0 groups, and writes hung beside its free space. Planned stops of other nodes were no longer deferred.

**Cause.** A lost drive stays an outgoing member of its root groups, in case it returns. Rebalancing and the deferral took any listed absent drive for one that is being rebuilt.

**Fix.** Both ignore a drive that no group waits for. [Admission](admission-ignores-groups.md) no longer counts a drive without groups.

**Tests.** `ChangingDrivesTest.DriveThatReplacesARebuiltOneGetsGroups` and `RebuiltDriveDoesNotEndTheDeferralOfAPlannedStop`.
