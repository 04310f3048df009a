# A grown cluster was full before its new drives were

**Found by** reading, and `UnevenDrivesTest.GrownClusterFillsItsNewDrives`.

**Symptom.** Three servers were added to six full ones. No data moved to them, and they took only replicated stripes, up to 0.93 of the old drives' usage.

**Cause.** The planner balanced the number of groups. It gave the new drives their number by creating empty groups, and every coded group had a full member.

**Fix.** A drive that is over 60% full gives a member to one whose free fraction is at least 1.25 times its own, if it stays the fuller of the two. Each drive
gives and takes one such member at a time. A move for the count no longer fills a drive so far that this rule would undo it. The test's drives now reach 1.00 to 1.04.

**Wrong guesses.** That the counts stopped at 75% of the mean: they were equal. With the usual margin of a move, a third of a small drive, the ratio fell to 0.86,
since the moves broke up the only replicated group without a full member and then stopped.

**Cost.** A cluster above 60% copies data after it grows, as repair traffic.

**What remains.** An independent tester (a model; part: core) showed with `three_node_cluster_never_rebalances` that a full cluster of three drives gains nothing from one or two more.
It has one group, so a move only exchanges a full drive for an empty one. It needs several groups on the same drives, or stripes that move between groups; neither was tried.
`FullClusterOfThreeServersGainsSpaceFromTwoMore` is an expected failure.
