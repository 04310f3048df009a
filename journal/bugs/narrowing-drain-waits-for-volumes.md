# A drain that narrows the code waited for volumes that nobody rewrote

**Found by** an independent tester (a model; part: the operator's tools), with `refused_volume_blocks_storage_drain` and `abandoned_volume_blocks_drain`.

## A volume whose log hosts are down

**Cause.** The managers gave a root lease for the rewrite only to volumes without a holder, and a dead host keeps its lease.

**A fix that was removed.** While groups were closed, the managers committed an empty change of the root of each refused volume, which replaced a dead holder by a root lease. An independent
tester (a model; part: the fixes) showed with `drain_fences_serving_volume` that this fenced a serving guest whose two hosts had lost only their links to the managers. That is worse than the wait.

**Fix.** The same, but the managers first ask the root's storage nodes and a sample of hosts to ping the holder. They replace it only if some of those answer, and none reaches it.

**Tests.** `VolumeWhoseLogHostsAreDownIsRewrittenAndKeepsItsDirtyData` failed before. `VolumeWhoseLogHostsLackOnlyTheManagersKeepsItsLease` fails without the pings.

## A volume that a restore did not list

**Cause.** After `--abandon-refusals`, such a volume had a root and stripes but no record, so it got neither a lease nor a tombstone.

**Fix.** That restore stores the end of the ids that it gives up. Once no restore can undo that, the managers list the roots and commit a tombstone for each skipped id below that end. They keep the ancestors
of listed volumes, and delete nothing while the root of such an ancestor is missing. A skipped id alone is no evidence, since a restore that missed a rollback skips ids too.

**Tests.** `UnlistedVolumeDelaysNoDrainAfterItsRefusalIsAbandoned` was an expected failure. `AbandonedRefusalKeepsAnUnlistedAncestor` covers the exception.

**Limits.** The wide stripes of an unlisted ancestor stay until its listed descendants are flattened or deleted. So do those of volumes that an earlier release gave up.
An independent tester (a model) showed with `abandonment_keeps_unlisted_volumes` that nothing is deleted if the backup precedes every volume, since no id is skipped then. The drives' highest
volume id could supply the range; that was not tried. `VolumeIsFreedIfTheBackupPrecedesEveryVolume` is an expected failure.
