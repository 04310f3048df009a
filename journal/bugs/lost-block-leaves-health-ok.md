# The health was ok although the destage had given up a block

An independent tester (a model) found it by reading the fix that commits unreadable blocks as lost. The script is
`lost_block_leaves_health_ok`. No release had it.

**Cause.** Only the memory of the lease that marked the block listed it.

**Fix.** The holder stores the ranges in the volume's record before the commit, and the managers report them as `critical`. An
overwrite removes a range, and so does a successful read at the start of a lease, which covers a revert.

**Test.** `UnreadableRecordTest.LostBlockIsCriticalAcrossLeasesUntilItIsOverwritten`.

A crash without a manager, a clone and a revert needed [another fix](lost-blocks-of-other-layers-are-not-reported.md).
