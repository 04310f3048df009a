# Drives and groups of the stripe backend

The replicated backend keeps its whole placement in one etcd value, which cannot hold 300 servers of
12 drives, and it never forgets a shard. The stripe backend needs 7,200 drives, groups of 11, and drives
that come and go for years. All figures here are from the simulator or from pure planner tests.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does a commit compare? | One version key for the whole table | A compare for each group lets managers work in parallel, but gives copies no cursor, and a plan depends on the loads of all groups anyway |
| Which key is that? | `placement/version`, as on the replicated backend | A new key would have needed a second path in the rollback detection. Sharing it also makes the two backends exclude each other |
| How does a manager follow etcd? | A watch, checked by a digest in the header | Reading the prefix at each change costs the whole table. An unchecked watch misses a rollback that ends at a higher revision |
| Who confirms that a server is down? | Three servers in different racks ping it | Relaying the other managers' polls, as the old monitor does, says nothing when there is one manager |
| How does a new drive get groups? | New groups up to a budget for the drive count, then moves from loaded drives | Only new groups: each replaced drive would add 48 for good, and groups are never deleted |
| When does a former member erase? | In the explicit state `RELEASED` | When a newer version omits it: a restore can produce such a version (B7) |
| Groups for each drive | 48 | Not measured. 100 would double each host's table; 48 needs about 90 MB/s of each destination to rebuild 7.68 TB in 30 minutes |

With 600 servers of 12 drives in 30 racks, every drive shares groups with more than 400 others and is in
fewer than 64. Draining a server writes under 300 bytes for each changed group, and a copy's update has
that size too. Creating that table took 12.8 s of CPU time in the test, 29% of it in look-ups of a
`std::map`. A hash index, an inline vector and plans of twice the size together brought it to 5.2 s.

## What the fault test found

Random faults of one server at a time, with crashing managers and an etcd that loses replies and drops
revisions from watches. After each fault the test waits for `ok`, and then verifies every unit.

1. **`ok` with a missing unit.** A writer had skipped a server that was cut off for about a second. The
   first guess was the gap until the member's next comparison. So the status now compares the members' unit
   digests, and asks again after 1.2 s if they differ. That alone did not fix the test: the member knew of
   the unit, but did not report it while the check for its exclusion was pending. Both changes stay.
   Requiring equal digests was rejected, because every write in flight would make the health `degraded`.
2. **A drive that was "catching up" for good.** Its server had table version 88 and a group at 64 instead of
   68. The manager had applied a batch with a dropped revision, and served that table while it was reading
   the snapshot that the digest had called for. It now serves nothing in that state.
3. **An abandoned root group stayed `critical`.** With no replica left, nothing could be the source of a
   catch-up. It now starts empty on other drives, and its volumes are refused for their missing roots.
4. **Two emptied replicas left a group "catching up" for good.** The wait is right, since only those two
   may have had a write. But the status did not say so, and `node abandon` counted only unreadable groups
   and so changed nothing. Both now use one predicate, `depends_on_unreachable_drives()`.

A wrong expectation: a dead drive does not leave its root groups. They keep it as `OUTGOING` in case it
returns with a newer root, until the operator removes it. A drain does not wait for that.

## Mutations

| Rule broken on purpose | A test that fails |
|---|---|
| Release an outgoing member at once (B11) | `OutgoingMemberIsReleasedOnlyAfterEveryMemberHasAllCurrentUnits` |
| Accept a report of an older version (I16) | The same, and `LevelIsOkOnlyWhileEveryMemberHasAllCurrentUnits` |
| Ignore a drive that holds units and is not listed (B7) | `UnlistedDriveWithUnitsBecomesAnOutgoingMember` |
| Ignore the witnesses | `PartlyCutOffManagerSuspendsNothing` |
| Serve a table with a wrong digest | `CopyMissesNoChangeWhenWatchesDropRevisions` |
| Copy no group from the members | `RolledBackTableIsRebuiltFromTheMembers` |
| Change a restored group without a majority | `RestoredGroupChangesOnlyWhileMostOfItsMembersAnswer` |
| Hide a unit until its exclusion check ends | `RandomFaultsOfServersManagersAndEtcdLoseNoUnit` |
| Report `ok` at once while digests differ | None at first, so `HealthIsNotOkRightAfterAWriterSkippedAMember` was added |

## Not solved

- A cluster cannot shrink below the width of a code that it has used, because no stripe is recoded for a
  drain.
- A plan at full size visits every group. It is skipped while no report changes, except every 5 s.
