# A root group was left with only a disk that then vanished

**Found by** the simulator, as seed 4200222 of the [fixes for roots](seeds-after-the-fixes-of-roots.md).

**Symptom.** Two nodes got other disks, a third was down, and then all original disks returned. Their volumes waited until `node abandon`.

**Cause.** A member whose node has another disk was evicted even if one in-sync member remained. That was the first new disk, which vanished at the correction.
The eviction gained nothing: one member cannot commit, and a joining one needs only an authoritative source.

**Fix.** Such a member is evicted early only if the last running member has restarted, and waits for it to catch up.

**Test.** `LastRootMemberTest.ExchangedDisksThatReturnNeedNoOperator` failed before. The seed has had another schedule since. No cost is known.

## A wait that remains (open)

Seed 5000194 of cd8e8948 fails. One member was evicted for a hung device, a second restarted, and the third could not load its corrupt drive.
The restarted member cannot rule out its own rollback. So the group waits, the health is `critical`, and `status` names
`node abandon`; replacing the drive ends the wait too. The simulated operator does neither, and was left unchanged.
`RestartedMemberWaitsUntilTheLostOneIsReplaced` is the expected failure, and asserts the report and the recovery.

I called this wait necessary, which a second reader (a model) refuted: the anchor shows a rollback too. The fix that is left to try serves a lease that has read its anchor. It needs the
rule that failed twice in [commits-wait-for-manager](commits-wait-for-manager.md).

Two more seeds end with `critical` and the advice to abandon two nodes: 5001853 of cd8e8948, and 6000033 of 5e7d785a, the only failure of 1,500. By their logs, each has one corrupt drive and an empty duplicate of
another node. That is the simulator's fault of
[seed 8008222](seeds-of-the-last-fixes.md).

## The last member is destroyed (open)

In seed 8004569 of 38b6b234, two members had other disks and the third had not caught up, so both were evicted. The third was destroyed 0.2 s later, and the two disks returned. They have every root, but
join only from an in-sync member, so the group waits for `node abandon`, which loses nothing. `ReturnedDisksNeedNoOperatorAfterTheLastMemberIsDestroyed` is the expected failure.
A fix must prove that nothing was committed after the eviction, which the table does not record. None was tried.
