# A rollback of etcd together with the state directories went undetected

Known from the documents. A volume that had moved since was served from its old record, without the writes in its new
log, and a new volume got the id of a lost one.

## Fix

A shard registers with the epochs in its log, or the highest volume id of its roots. etcd allocates both before any
device gets them, so a higher one shows a rollback. It has no signature, so one such node is refused and two stop the
managers. A log has two copies and a root three. If etcd has every journal's position nevertheless, the restore refuses every volume.

**Wrong guess.** At first it refused only the volumes with a newer log, since the rolled-back replicas agreed with etcd. An
independent tester (a model) then got a grown volume with its old size, with `restore_trusts_rolled_back_state.py`.

A lease holder also refuses a volume whose root has a larger size than its record, until `volume update` gives it that size.

**Cost.** A registration has about 15 bytes more for each volume in the log.

## What remains

**Not fixed, although possible.** If the only evidence is a root's later epoch or snapshot, the managers do not stop. The storage
nodes would have to register with each root's state. A volume whose root is ahead of its log is refused by itself.

A command that changes no device leaves no evidence. In both runs etcd and all state directories are copied, and later
every machine stops and gets those copies back. In the first, `volume update` succeeded in between; in the second,
nothing did. No device differs, so all bytes are identical. The first must stop for a restore. The second is an ordinary
restart, and must serve. The same holds if the devices that differ are down, or if etcd is empty and only new nodes run:
that equals the creation of a cluster.

Storing a position on the drives with each command would move the limit to their rollback, and make commands wait for the
drives ([restore-from-roots.md](../decisions/restore-from-roots.md)). It was not built.

## Tests

`JointMetadataRollbackTest`. `CommandThatChangedNoDeviceIsKept` is the expected failure.
