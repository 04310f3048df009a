# A drain that narrows the code waited for volumes that nobody rewrote

**Found by** an independent tester (a model; part: the operator's tools), with `refused_volume_blocks_storage_drain` and `abandoned_volume_blocks_drain`.

## A volume whose log hosts are down (open)

**Cause.** The managers gave a root lease for the rewrite only to volumes without a holder, and a dead host keeps its lease.

**A fix that was removed.** While groups were closed, the managers committed an empty change of the root of each refused volume, which replaced a dead holder by a root lease. An independent
tester (a model; part: the fixes) showed with `drain_fences_serving_volume` that this fenced a serving guest whose two hosts had lost only their links to the managers. That is worse than the wait.

**Left to try.** Let the candidate host probe the log's copies, and grant no lease if one answers. Until then, the drain ends once the hosts return or the volume is salvaged.

**Tests.** `VolumeWhoseLogHostsAreDownIsRewrittenAndKeepsItsDirtyData` is an expected failure, which also checks that the drain ends after their return.
The tester's script passes without the fix. Two attempts at a simulation of it did not fail with the fix, so a new fix needs that script.

## A volume that a restore did not list (open)

After `--abandon-refusals`, such a volume has a root and stripes but no record, so it gets neither a lease nor a tombstone. The fix would be to delete the roots of the skipped ids. That deletes
data because a record is absent, and a listed clone may still read such a volume, so it needs its own design; it was not attempted. Adding a storage node opens the groups again.

**Test.** `UnlistedVolumeDelaysNoDrainAfterItsRefusalIsAbandoned` is an expected failure.
