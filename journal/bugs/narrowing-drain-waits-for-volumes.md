# A drain that narrows the code waited for volumes that nobody rewrote

**Found by** an independent tester (a model; part: the operator's tools), with `refused_volume_blocks_storage_drain` and `abandoned_volume_blocks_drain`.

## A volume whose log hosts are down

**Cause.** The managers gave a root lease for the rewrite only to volumes without a holder, and a dead host keeps its lease.

**Fix.** While groups are closed, the managers check each volume with a log once a minute. If it is refused, they commit an empty change of its root, as a snapshot command would. That
replaces a dead holder by a root lease, and makes a running one use the root.

**Test.** `VolumeWhoseLogHostsAreDownIsRewrittenAndKeepsItsDirtyData` failed before.

## A volume that a restore did not list (open)

After `--abandon-refusals`, such a volume has a root and stripes but no record, so it gets neither a lease nor a tombstone. The fix would be to delete the roots of the skipped ids. That deletes
data because a record is absent, and a listed clone may still read such a volume, so it needs its own design; it was not attempted. Adding a storage node opens the groups again.

**Test.** `UnlistedVolumeDelaysNoDrainAfterItsRefusalIsAbandoned` is an expected failure.
