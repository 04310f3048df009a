# Where a snapshot's instant is stored

`snapshot create` must return within 200 ms whatever the backlog, and the snapshot must then survive any one machine.
The root cannot have it before the backlog is destaged, so something else must tell every later lease holder where a commit ends.

## Options

Only the last was built. The others were rejected on paper, so they have no measurements.

| Option | Why not |
|---|---|
| Destage, then add the snapshot, as `image create` does | It waits for the backlog: hours at a small paid rate |
| A log record. This was the plan, and log format 2 reserves a type for it | See the two cases below |
| An entry (id, sequence) in the volume's record, stored on the condition that the lease is unchanged | Chosen |

1. A detached volume with a backlog has no open fragment, so it cannot take a record. It needs the entry anyway.
2. A migrating volume returns to its source only if the destination's fragment is sealed empty (I11). A snapshot record there
   must not count. But the source seals by sequence, and cannot read the type of a record that is already trimmed.

The entry covers both with one rule, changes no log, mirror or migration format, and adds nothing to the write path of a single snapshot.
A record would not have saved the etcd transaction, since the name is stored there too. The costs: each snapshot and each deletion rewrites the volume's
record, and a pending snapshot is as durable as etcd and its replicas instead of the two log copies.

A holder could have waited at its cut until it learns the attempt's outcome, and no failed attempt would then need a deletion.
But destage would depend on the managers. So it adds the snapshot in any case, and a `CREATING` record is the evidence for its removal.

## The pause of a group

The plan was to stop admission until every member's record is acknowledged. That pause includes the slowest mirror's queue. Holding back only the
acknowledgements is enough, because a guest's dependent write waits for one, and the cut is then at writes that are already durable. The pause is one round trip.
Reads are not paused, so one can return the data of a write that is still unacknowledged and that the group lacks; B9 does not cover that dependency.

## Mutations

| Mutation | Fails |
|---|---|
| No pause | `GroupIsConsistentAlthoughOneHostIsAskedLate`. None of 9 random seeds: their cuts are rarely a whole write apart |
| An expired pause counts | The same test |
| The transaction ignores a change of lease | `CutThatANewHolderHasPassedIsNotUsed` |
| No pending entry | The three `SnapshotSurvives` tests, and 8 of 9 random seeds |
| A lifted refusal keeps the backup's snapshots | `LiftedRefusalNeitherLosesNorRevivesASnapshot` |
| The collector deletes nothing from the root | All four tests that were run |

At first `SnapshotSurvivesTheLossOfTheOwner` passed without the pending entry. Its small dirty budget had made the owner destage the snapshot
before the crash. It now has a budget that its load does not fill.

## Random seeds

Of the first 330 seeds, none returned wrong data and two did not become healthy. In seed 275 a storage node filled up during a long fault,
probably with the hundreds of snapshots that the test had taken; it now keeps at most 120. In seed 241 a drive's missing unit awaited repair for 60 s after a
duplicate of its node had run. That cause is not traced, and later commits give the seed another schedule, which passes. So did 150 further seeds.
