# Commits wait for a manager to evict a replica

**Found by** an independent tester (a model; part: record), with `writes_wait_for_manager_after_storage_crash`. The earlier script
`map_change_without_manager` has failed again since the stripe backend. That one is fixed. **The first is open: two fixes could lose data, and were removed.**

**Symptom.** With the managers and one storage node down, writes stop once the dirty budget is full. They also stop if only the host has
learned a root group's new version before the managers failed.

**Cause.** A commit needs every active replica, under one version that all of them know.

## The removed fix

Commits 7a29f7e8 and b05b3ede let the holder of a root complete a *partial commit* on authoritative replicas in two racks, after 0.75 s without a
manager or 5 s with one. Fences still needed all members. Both scripts passed.

A skipped member is stale although it is caught up. Replicas therefore reported partial commits, the managers answered with a new version under which
all merged, and no read returned less than the latest partial version.

The hard case is that both holders of the commit go away, and the group grows back from the skipped member. For that member and the managers, two dead
replicas look like two that commit behind a partition, so one side has to wait. A holder with the log's anchor refuses the old root. A root lease
without the log cannot, and its write-back supersedes the commit for good. So it was refused while two members had left unmerged.

**How it failed.** An independent tester (a model) who read the fix wrote `root_lease_overwrites_partial_commit`. One holder's disk was emptied and the other
was merely down. The planner did not count the destroyed drive, forgot the other as the only unmerged one, and a root lease overwrote the current root.
The volume was refused for good, where the code without the fix keeps it. By reading, an old disk or `node remove` opens the same hole.

The model check had passed with 2.1 million states. It lacked the planner's rules for destroyed and erased members, and no scenario had both a root lease and
an old disk. 9,000 seeds of the root's random test and 3,600 of the simulator had missed it too.

**Not tried.** Count every restart, like a departure, until all members that were active with that drive have been merged, and keep the count when a
member is erased. That needs a model with a root lease, old disks and delayed requests together. Skipping only a member that refuses connections has the same
hole, by reasoning, after one old disk.

A second look found no way around its price. The managers cannot tell a restart from an old disk. So after any restart of one member while a second is down, the third would have to wait for
the second or an operator, where it now continues. That trades one wait after two faults for another, at a risk to data, and was not built.

## The second removed fix

The first one tried to tell from the group's history whether a partial commit might be missing. The second, in commits fb48c4b6 and 0fe1f14d, treats that case as a rollback of all
active replicas, which the anchor already detects, and makes the one caller without an anchor wait for every member.

| Rule | Without it, in `RootModelTest` |
|---|---|
| A partial commit needs authoritative members in two racks, and is sent only while no manager answers | One old disk refuses the volume |
| A member that stores one sends it to the others itself, and reports `is_merging` until then. A new version merges all members anyway | A healthy group has a stale replica |
| A lease that has not read the log's anchor is refused while the group has an evicted or outgoing member | An anchored commit is lost, as in `root_lease_overwrites_partial_commit` |

The third rule counts nothing. A member leaves the table only after it has handed its roots over, or when an operator gives it up, so a group without absent
members has every commit that survives anywhere. It also keeps a root lease from overwriting the only current root after a joint rollback.

Readers have no anchor either. A read that sees different roots waits while a member merges, and then reads again, since the members answer at different
times. A commit that adds a snapshot or changes a reference, a key or a lower layer is never partial, so a stale root differs only in the volume's own blocks.

Six new scenarios of the model passed, with 0.6 million states, and so did the script.

**How it failed.** The first commit went to the testers without the host's part of the third rule, and an independent tester (a model) lost a volume again. With that part, these remained:

- A host of release 4020294 has no third rule. If it takes a root lease during a rolling upgrade, it overwrites an upgraded host's partial commit. No host knows that all others are
  upgraded. A root format that the old release refuses would also stop its ordinary failovers.
- A replaced drive stays an outgoing member until `drive remove`. Until then, every lease without a log was refused in its groups.
- A snapshot of an idle volume joins the root with the next commit, which then could not be partial (`writes_wait_after_snapshot_without_managers`).

A third attempt should ship the third rule in one release, and enable partial commits only once the managers have recorded that every host has it.

## The version that only the holder knows

After 2 s, a holder also sends its commit under the version of its previous root. That skips no member: all active members of that version must answer, and each refuses it once it knows a newer one.
So it equals the commit of a holder that had not learned the new version. The model check has two scenarios in which a commit may complete under any older version (1.6 million states).
It does not help if the new version evicted a member, or for an acquisition.

**Tests.** `CommitsContinueUnderAVersionThatOnlyTheHolderKnows` failed before. `CommitsContinueWithoutManagersAndOneKilledServer` is an expected failure, which also checks that the
commit completes once a manager runs.

The removal also ended `old_root_replica_keeps_group_merging.py`, in which a partial commit that skipped a storage node of 4020294 kept the health `degraded`.
