# A restore left an unconfirmed snapshot in its root for good

**Found by** reading (K44), and again by seed 19 of `RandomMaintenanceTest`, in which etcd failed 65 ms after a `snapshot create` began.

**Cause.** The attempt's record under `snapshot_removals/` is the only evidence that a cut may be deleted. The manager asked for the cut before the
metadata replicas had that record, and stored none for a detached volume. A restore then had no record of the snapshot, while the root had it. Since a
missing record is no evidence, nothing ever freed its blocks.

**Fix.** Every attempt stores that record, and waits until a write quorum of the replicas has it before any host can learn the snapshot's id.

**Cost.** A snapshot takes one more round to the replicas, before any write pauses, and that of a detached volume one more transaction. Without a quorum the
command used to take effect and time out; now it only times out. Snapshots that have leaked already stay until their volume is deleted, because they
cannot be told from those that a later lift would name.

**Test.** `SnapshotRestoreTest.UnconfirmedSnapshotsThatARestoreLosesLeaveTheRoots` failed with `snapshot_count: 1`. There is no script.
