# A rollback of etcd together with the state directories went undetected

Known from the documents. A volume that had moved since was served from its old record, without the writes in its new
log, and a new volume got the id of a lost one.

## Fix

A shard registers with the epochs in its log, or the highest volume id of its roots. etcd allocates both before any
device gets them, so a higher one shows a rollback. It has no signature, so one such node is refused and two stop the
managers. A log has two copies and a root three. If etcd has every journal's position nevertheless, the restore refuses every volume.

**Wrong guess.** At first it refused only the volumes with a newer log, since the rolled-back replicas agreed with etcd. An
independent tester (a model) then got a grown volume with its old size, with `restore_trusts_rolled_back_state.py`.

Another tester's `repeated_restore_lifts_refusal.py` then lifted that refusal with a second restore, from the same rolled-back
replicas. The refusal now stores a key, and no lift happens while a node offers its replica from before it. So every replica
node's true state directory must return, and in one restore.

A lease holder also refuses a volume whose root has a larger size than its record, until `volume update` gives it that size.

**Cost.** A registration has about 15 bytes more for each volume in the log.

## What remains

**Not fixed, although possible.** If the only evidence is a root's later epoch or snapshot, the managers do not stop. The storage
nodes would have to register with each root's state. A volume whose root is ahead of its log is refused by itself.

**Open, with a fix left to try.** A command that changes no device leaves no evidence that a manager reads. Storing a position on the
drives with each command would end that, and make commands wait for the drives
([restore-from-roots.md](../decisions/restore-from-roots.md)). It was not built.

No fix exists only if the drives and the managers' audit logs are rolled back too. A run with a `volume update` after the copies, and
one without, then have identical bytes; the first must stop, and the second is an ordinary restart. An earlier version of this file
claimed that for intact drives, which a second reader (a model) refuted.

## Tests

`JointMetadataRollbackTest`. `CommandThatChangedNoDeviceIsKept` is the expected failure.
