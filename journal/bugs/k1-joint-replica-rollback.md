# Replicas that were rolled back together served old data to the host that wrote the new

**Found by.** It was known from the project's documents, and is the rest of
[two](old-disks-evict-current-replica.md) [other](eviction-delay-widens-rollback-window.md) bugs.

**Symptom.** All running replicas of a group restarted on images that lacked a completed write. If no
manager had polled them since that write, reads returned the previous contents.

**Cause.** The managers were the only witness that was consulted.

**Fix.** A host keeps the version of each completed write in `CompletedWrites`, and names it in every read
of those blocks. A replica with a lower version refuses the read, so the guest gets the data from another
replica or an error. Block status counts such blocks as allocated, because a hole is never read. A current
replica that returns, or a new write, ends the error. An entry expires once all but one of its replicas have
been polled, in the same session, 12 s after the write: etcd then has their marks.

**Rejected.**

| Option | Reason |
|---|---|
| The host reports each shard's journal sequence, and a shard below it counts as rolled back | One compromised host could make every group lost. A shard has no secret on its device with which to authenticate a sequence |
| One version for each chunk | A later write to another block of the chunk hides the loss |

**What remains.**

- If the writing process has ended too, there is no witness. Compare "the write completed, then the devices
  were rolled back" with "power was lost just before the write, which the guest never sent". The devices and
  etcd hold the same bytes in both, and the second must be served. The log's trim point differs, but names
  no block. A current replica that is down changes nothing, because after a power loss the other two must
  continue without it.
- If the volume has moved, the new host does not ask the previous one. That needs the entries in the
  handover, and was not built.
- Joining zero ranges raises the version of chunks without data, which can hide a lost first write to one.

**Cost.** About 85 bytes of host memory for each extent of the last 12 s, and at most about 90 MB for
each back thread. Beyond that limit, entries are kept for one second. About 15 bytes in a read for each entry
that it covers. The time for one B-tree insertion for each destaged extent was not measured.

**Tests.** `ReplicaRollbackTest.JointRollbackWithinOnePollIsDetected`,
`OldReplicasServeNoStaleDataWhileTheCurrentOneIsDown`, `LostWriteFails*`, `LostDiscardShows*` and
`CompletedWritesTest`. `JointRollbackWithinOnePollIsDetectedByAnotherHost` and
`OldReplicasAreDetectedByAnotherHost` are expected failures.
