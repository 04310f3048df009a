# A rollback of etcd together with the state directories went undetected

Known from the documents. A volume that had moved since was served from its old record, without the writes in its new
log, and a new volume got the id of a lost one.

## Fix

A shard registers with the epochs in its log, or the highest volume id of its roots. etcd allocates both before any
device gets them, so a higher one shows a rollback. It has no signature, so one such node is refused and two stop the
managers. A log has two copies and a root three. The restore then refuses each volume whose log is newer than its record.

**Cost.** A registration has about 15 bytes more for each volume in the log.

## What remains

A command that changes no device leaves no evidence. In both runs etcd and all state directories are copied, and later
every machine stops and gets those copies back. In the first, `volume update` succeeded in between; in the second,
nothing did. No device differs, so all bytes are identical. The first must stop for a restore. The second is an ordinary
restart, and must serve. The same holds if the devices that differ are down, or if etcd is empty and only new nodes run:
that equals the creation of a cluster.

Storing a position on the drives with each command would move the limit to their rollback, and make commands wait for the
drives ([restore-from-roots.md](../decisions/restore-from-roots.md)). It was not built.

## Tests

`JointMetadataRollbackTest`. `CommandThatChangedNoDeviceIsKept` is the expected failure.
