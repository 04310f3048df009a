# A leaving drive erased the last copy of its stripes

An independent tester (a model; part: the core) found it. Script: `drain_erases_unlisted_last_copy`, also with
`--isolate` and `--remove`.

A drive was cut off from the other storage nodes, while the second holder of its stripes was rolled back or removed. Its
drain, or its automatic replacement, completed, it erased its units, and the volume was lost.

**Cause.** A listing counts as complete if it lacks at most `k` unit indexes, because a write reached more than `k`
drives. That assumes that no listed member has lost anything. So every member reported that it had caught up, and the
manager released a drive that nobody had listed.

**Fix.** A member reports the outgoing drives of its unit index that it has not listed, or from which it still lacks a
unit. The manager releases a drive only if its replacement does not name it. A lost drive is still dropped without a
listing, which erases nothing: if it returns, it becomes `OUTGOING` again.

The variant `--reboot` had [another cause](read-fails-while-last-copy-reboots.md).

**Test.** `UnlistedMemberTest.LeavingDriveKeepsItsUnitsUntilItsReplacementHasListedThem`.

**Cost.** One protocol field. A drain waits while its drive cannot be reached from the replacement.
