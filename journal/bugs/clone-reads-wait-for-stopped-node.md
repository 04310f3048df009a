# A clone's reads waited for a stopped storage node

**Found by** an independent tester (a model; part: snapshots), with `clone_reads_hang_during_storage_outage` and
`clone_reads_stall_after_each_parent_checkpoint`.

**Symptom.** With one of three replicas down, a clone stalled for 2 s after each checkpoint of its parent, and sometimes until the node returned.

**Cause.** A read of a deleted stripe waits for the silent drive, which might have it. Only a timer of 2 s made the reader look for a newer
root, and that timer did not cover the load of the map.

**Fix.** A store signals when a read waits although drives have denied its stripe. The reader then asks for a newer root while the read
continues, and starts again if there is one. Loads and operations share that code. The delay before it reacts doubles, so a read from the only,
slow holder of a stripe completes. The signal also precedes the 2 s in which a read waits for a manager before it reports a missing stripe,
which the tester of `record` had seen as a stall of 3.9 s.

**Tests.** `KilledStorageNodeDelaysNoRead` and `SilentStorageNodeDelaysNoRead` took 2.0 s for a read before, and allow 0.3 s. In the
tester's script the clone completed 5,542 reads, and an ordinary volume 5,635.
