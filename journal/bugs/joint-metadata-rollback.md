# A rollback of etcd together with the state directories went undetected

Known from the documents. A volume that had moved since was served from its old record, without the writes in its new
log, and a new volume got the id of a lost one.

## First fix: ids and epochs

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

## Second fix: the position on the drives

A command that changed no device left no evidence, and an emptied etcd acted as a new cluster if the state directories were empty too.
Now a manager first has a write quorum sync the command, and then sends its signed position, which the replica nodes store on their drives.
A starting shard sends it like its journal's position. A restore refuses every volume if its source lacks one, and the refusal stores that
revision, so that it outlasts the drives. A replica behind its own drives counts for no quorum. The drives' cluster id counts as a witness of an emptied etcd.

**Rejected on paper: one round**, in which a node stores whatever its replica has. A drive could then hold an unconfirmed command, and the loss of
that one state directory with etcd would refuse every volume for good. Counting quorums of drives instead misses a rollback that only one drive shows.

**Wrong guess.** `volume destage` stored a position too, although it changes no record. A rollback across it then refused every volume for nothing.

**Cost.** Each command takes one more round trip and one synced drive write, and times out while every drive of the replica nodes hangs. Failovers and
new mirrors do not wait. A cluster whose etcd and state directories are returned to earlier copies is refused as a whole, where it used to run on without the later commands.

`drive drain`, `undrain` and `remove` were confirmed without a write quorum. They now wait for one. `DriveCommandWaitsForTheMetadataReplicas` fails with that reverted.

## Third fix: no host confirms a command

While the replica nodes were down, the journal of the volume's host stood in for them, and no device learned of the command. Now an update, attachment, detachment or abort
waits for the write quorum like every other command. The host still journals the record at once, so a restore keeps what it has acted on.

An earlier trial was dropped because eight tests used that confirmation. Seven only needed the command to take effect. The eighth showed a real stall: the replica nodes fetch from the
manager's watch, so a stalled watch delayed a detachment. Such a command now replaces that watch, as a new fragment does.

**Rejected on paper:** a position in the host's log. It changes the log's format, and the loss of that one state directory with etcd would refuse every volume.

**Cost.** Without the quorum those commands take effect but time out. A new attachment could not serve without it before either.

## What remains

A command during which every drive of the replica nodes has failed or lacks space reaches no device. It cannot wait, since it may be the deletion that frees the space, or the removal of
those drives. A `node undrain`, first or repeated, that only its own node has stored reaches the drives only once a write quorum is back. It cannot wait either, since
[a recovery needs it without that quorum](returning-keepers-hide-added-ones.md). No fix was coded: a position on that node's drives is the rejected single round above.

## Tests

`JointMetadataRollbackTest`. `CommandsDuringAnOutageOfTheStorageNodesAreNotConfirmed` shows the third fix, and `CommandWhileNoDriveIsWritableIsKept` and `UndrainThatOnlyItsNodeConfirmedIsKept` are the expected failures. Tests of the merge that roll the replicas back on
purpose now erase the drives' positions too, as on the drives of an earlier release.
