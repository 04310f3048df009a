# Reads failed instead of waiting for the node with the last copy

**Found by** an independent tester (a model; part: fixes of roots), with `rebooting_last_copy_fails_reads`.

**Symptom.** One of three replicas missed a write, the second was rolled back, and the third was down for longer than `replacement_delay`. The guest got `EIO`, although the
data returned with that node.

**Cause.** The replacement of the silent drive had everything that the two others listed, so the planner dropped that drive from the group. A reader then saw only members
that lacked the stripe, and nothing told it of a drive that might return.

**Fix.** The group keeps the ids of such drives, and a read that cannot be decoded waits while it has one. An id goes when its drive answers, is removed or abandoned, or its
node loads all its drives without it. A drive that returns with units becomes a member in the same version. `status` warns, and names the command.

**Rejected.** Keeping the drive as an `OUTGOING` member: it would count against the next loss in the group, and the health would never be `ok`. A new member state: earlier
releases take a group with an unknown state for corrupt. Recording the drive only if a member has restarted: that needs a history which a new manager lacks, and misses a later rollback.

**A regression.** An independent tester (a model; part: the core) found with `check_hangs_after_replaced_drive` that `volume check` of a busy volume then hung on the stripes that the holder had
deleted. The checker now counts a dropped drive like a silent one, and inspects a stripe again when a read waits with missing units. The sweep gives up such a read. `CheckOfABusyVolume*` and
`CheckReportsTheStripesOfADroppedDrive*` failed before. By reading, a salvage can still wait in that way under an outdated root, until it is repeated.

**Tests.** `UnlistedMemberTest.ReadWaitsForTheOnlyHolder*` and `ReadFailsOnceTheOnlyHolderIsRemovedOrEmptied` failed before. The script passes.

**Cost.** One field of `StripeGroup`, which earlier releases ignore. While a replaced node is down and not removed, the read of a block that is really lost waits instead of failing,
even if it was written after the replacement. Drives that an earlier release dropped are not known.
