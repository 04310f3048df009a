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

**The second schedule** is fixed now; see [rolled-back-root-replicas-stay-stale.md](rolled-back-root-replicas-stay-stale.md). Two earlier fixes passed its test, and both were removed with that test.

| Fix | Tests that then failed |
|---|---|
| 325b60fc: merge all active members after each version of the group | `MoveUnderLoadOtherSeedTest`, `CatchUpBetweenEquallySlowDevices*`, `ReservationsHoldOnDisksWithQuota/Writes` |
| b187ad4a: merge each once in a drive's session. It misses a source that gains newer roots later | `FlattenRateTest`, `GoodputReturnsAfterFaults`, `FullBackendFaultTest/6` |

The merges write little, so the cause is probably the changed schedule: the product has no margin in those tests.
