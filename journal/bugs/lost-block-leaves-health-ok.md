# The health was ok although the destage had given up a block

An independent tester (a model) found it by reading the fix that commits unreadable blocks as lost. The script is
`lost_block_leaves_health_ok`. No release had it.

**Cause.** Only the memory of the lease that marked the block listed it.

**Fix.** The holder stores the ranges in the volume's record before the commit, and the managers report them as `critical`. An
overwrite removes a range, and so does a successful read at the start of a lease, which covers a revert.

**Test.** `UnreadableRecordTest.LostBlockIsCriticalAcrossLeasesUntilItIsOverwritten`.

**Not fixed.** The commit waits only 2 s for a manager, so a crash during their outage can still lose the report. A block that a
clone inherits, or that a revert brings back, is not listed.
