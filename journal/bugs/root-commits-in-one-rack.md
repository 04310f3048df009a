# A root committed on two replicas in one rack

**Found by** an independent tester (a model; part: stripes), with `root_commits_in_one_rack`.

**Symptom.** One replica's node was stopped, a second's was drained, and the third crashed. Commits went on, and the log was
trimmed. After the loss of the drained node's rack the volume was refused for good. With `drive remove`, one server was enough.

**Cause.** A drained member stays in sync beside its replacement, which is usually in the same rack. Seven places counted members, so
those two passed for two copies, and the crashed third was evicted.

**Fix.** `count_root_racks` is the only count. Eviction, retirement, replacement, commits, the hand-over, the health and the choice of a
group for a new volume all use it. The client checks it again after a round, because a drive's rack can change without a new version.
That also covers a replaced member that returns beside its replacement.

**Tests.** `CommitDuringADrainWaitsForASecondRack` failed before. The model check has racks and a spare replica now, and loses a commit
when it counts members (`TwoInSyncReplicasInOneRackLoseCommit`). A spare that could join at any time made the search too large for 25 s,
so joining became an entry in the list of faults.

**Cost.** In that state commits wait for a second rack, as they did without the drain.
