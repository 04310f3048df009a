# Bug: a rolled-back root replica voted before it had caught up

One seed of `RandomServerFaultsTest`, on a build that is lost, ended with a refused volume. Two schedules,
constructed from the code, each reproduce that in under 30 ms.

1. Replica C is evicted. A restarts on an old disk, and B's server restarts without its drive, which fails to
   load or is not mounted. A's catch-up skipped every source that its server lacked, so A became
   authoritative, C joined it, and B was evicted (`OldImageWaitsForAnUnreadableOrUnmountedCurrentDrive`).
2. A and B are rolled back together while C is away. C returns and merges them, but nobody merged C. Health
   was `ok` with one copy of the root, `read_root` returned the old one, and C's next failure lost the volume
   (`ReturningMemberRestoresTheRootOnRolledBackMembers`).

| Option for the first | Result |
|---|---|
| Never skip a source | One emptied disk and a power loss need `node abandon`: 1 of 40 seeds, and three scripted tests |
| Skip unless the source's shard has a load error | By reading: a shard cannot recognize a missing mount, or a drive that moved to another shard |
| Chosen: the replica never skips, as in the model check. The manager evicts a member whose node runs with a new drive, no unloadable drive and no silent shard | All tests pass |

For the second, every active member merges all other active members after each new version of the group.

An old disk together with the replacement of every other in-sync drive still ends in a refusal. No current copy
is left to catch up from, and the anchor detects it.

Merging at every version rewrote all roots twice on each member, also at a cluster's start, and three rate tests then
missed their limits: `MoveUnderLoadOtherSeedTest`, `CatchUpBetweenEquallySlowDevices*` and `ReservationsHoldOnDisksWithQuota/Writes`.
A member now merges each other member once in each session of its own drive, since only a restart can roll it back. The three pass unchanged.
The extra writes were few, so the cause was probably the changed schedule: those tests have no margin.
