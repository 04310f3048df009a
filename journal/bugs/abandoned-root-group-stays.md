# A root group still asked for `node abandon` after the command had succeeded

**Found by.** `twinblk_simulate`, rarely. Seed 900190 showed it again after the schedule had changed.

**Symptom.** On three servers, one member of a root group was evicted and the two others were destroyed. After `node abandon` the group stayed unusable, and so did every volume.

**Cause.** A group without a surviving in-sync member starts again on drives that are not its members. The evicted member's rack had no other drive, so no group could be formed.

**Fix.** The evicted member is used if nothing else is possible. Excluding it protected nothing: a drive with unlisted roots hands them over, and the anchor refuses a root that is too old.

**Test.** `DestroyedGroupTest.RootGroupOfThreeServersRestartsWithItsEvictedMember`.
