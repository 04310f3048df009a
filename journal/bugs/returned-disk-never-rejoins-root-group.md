# A returned disk did not rejoin its root group while another node was down

**Found by** an independent tester (a model; part: core), with `returned_disk_never_rejoins_root_group`. Release 4020294 has it too.

**Symptom.** With three storage nodes, destage waited until the third returned, although two racks had a working drive.

**Cause.** The returned disk is an outgoing member. It could join only after its handover, which waits for the absent disk that had replaced it.

**Fix.** If in-sync members answer in fewer than two racks and no other drive can join, the planner chooses an outgoing member as the replacement. It must meet the conditions of any
replacement: it works, is not drained or deferred, is in another rack, and an authoritative member runs.

**Why skipping the handover is safe.** The handover exists because an outgoing member erases its roots. A joining one keeps them, and the others merge them under the new version, exactly as
when an evicted member returns. Its catch-up restores what an interrupted handover has erased.

**Cost.** None is known.

**Test.** `ReturnedDiskRejoinsWhileAnotherNodeIsDown` was the expected failure.
