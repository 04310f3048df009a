# Commits waited for a manager to evict a replica

**Found by** an independent tester (a model; part: record), with `writes_wait_for_manager_after_storage_crash`. The earlier script
`map_change_without_manager` had failed again since the stripe backend.

**Symptom.** With the managers and one storage node down, writes stopped once the dirty budget was full. They also stopped if only the host had
learned a root group's new version before the managers failed.

**Cause.** A commit needed every active replica, under one version that all of them knew.

**Fix.** The holder of a root makes a partial commit on authoritative replicas in two racks, after 0.75 s without a manager or 5 s with one.
Replicas with an older version accept it. Fences still need all members, so an old holder meets the fence on any two.

A skipped member is stale although it is caught up. Three rules cover that:

| Danger | Rule |
|---|---|
| The health is `ok` with two copies | A replica reports a partial commit, and the managers answer with a new version, under which all merge |
| A read returns the skipped member's root | Slots carry the latest partial version, and no read returns less |
| Both holders of the commit leave, and the group grows back from the skipped member | The anchor refuses that root. A root lease without the log's anchor is refused while two members have left unmerged |

The last row is a real conflict. For the third replica and the managers, two dead replicas look like two that commit behind a partition. Either
that side waits or the other does. Only a root lease without its log waits now, because every other holder has the anchor. Without that rule its
write-back would supersede a commit whose log was trimmed, after nothing but crashes.

Skipping only a member that refuses connections was rejected, since it does not cover a power loss. A lease on a replica's authority was
rejected, since every simultaneous loss of two replicas would then need an operator.

**A mistake.** At first a former member counted as merged once the running members had merged. If only the commit's other holder ran, one copy
remained. That was found while writing the model, which confirms it (`kForgetAfterTwoMerges`).

**Tests.** `CommitsContinueWithoutManagersAndOneKilledServer`, `SkippedMemberHasTheRootOnceTheHealthIsOk` and
`HolderWithoutTheAnchorDoesNotSupersedeAPartialCommit` failed before, at their first write, and so did
`PartialCommitReachesReplicasThatLackTheHoldersVersion`. The model has three scenarios for partial commits,
of up to 2.1 million states. `RestartedReplicaWaitsForNewGroupVersion` asserted the wait; it now asserts that a restarted replica stores nothing
and does not count as the second rack.

**Cost.** New fields in slots, groups and the root service. An eviction takes one more version of the group. After a partial commit, an old disk on
one of its two replicas while the other is down leaves the volume refused until that one returns, where it used to wait.
