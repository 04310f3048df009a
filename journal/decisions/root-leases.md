# Root leases, reverts, flattening and hidden volumes

Snapshots and clones need commits to the root of a volume that is detached, refused or deleted, and only a lease holder
commits. [The design page](../../docs/design/snapshots.md) has the result. The rejected options below were reasoned about,
not built.

## Who commits

| Option | Cost |
|---|---|
| A manager commits | It would load maps, collect and copy hundreds of gigabytes, and stop being stateless |
| A second kind of lease, in its own field | Capabilities, access versions, drains, restores and health would each need a second case. The refused holder and the root lease fence each other, so a returning log needs a new rule |
| **A manager names a host in the ordinary lease** | Two etcd writes before the first commit, since the host then acquires the lease as after a restart |

The holder of a detached volume already collected its garbage and released the lease, so the third option needed only the
grant, and a way to use the root before the log is recovered. It also ended a leak: the garbage of a volume whose holder
died after the detach used to stay until the next attach.

A change does not pass through the destager. A throttled span can take minutes, and a refused volume has no destager.
Only a new snapshot waits for a span that is half written.

Two details were not obvious. The first attach chose a volume's shard, which would have put two shards of one host on a
volume that had had a root lease; the first grant now fixes it. And an unproven record must keep epoch zero, or the hosts
free its log, so its root lease counts in the lease's epoch alone.

## Revert

A revert takes a sequence. If the root committed it first, a crash would leave a log that ends before its root, which B5
refuses, and an attach could race with it. So etcd decides: one transaction raises the trim point and stores the revert, and
every holder completes it. That same compare-and-swap excludes an attach, a listed fragment and the target's deletion.

A wrong guess: the new sequence alone would invalidate a saved read cache. A host also adopts blocks with a lower sequence,
since the log has the rest. The revert therefore changes `last_fragment_epoch`, the other half of the stamp.

## Deletion

| Option | Cost |
|---|---|
| Hide every deleted volume until a holder has seen an empty catalog | A deletion needs a host and a readable map, so a volume with a lost root could never be deleted |
| Read the root's reference count, and then commit the tombstone | A holder can add a reference between the two |
| **Set a flag in the record before the first reference** | One etcd write for each volume that is ever cloned |

## Measured

A default local cluster ran on three cores of a busy virtual machine, with a 500 GB volume that held 129 MiB. Three reverts took
0.32, 0.24 and 0.19 s, the CLI's start included. One flattening of a detached clone took 3.3 s. A revert waits for the map to
load, which was not measured for a large, fragmented one.

## Bugs that the tests found

- A root lease refused the log that returned to it. The recovery compared the root that the lease had adopted with the
  anchors of the lease's own later commits (`SequencesStayUnchangedUntilTheLogReturns`).
- A restore erased the record of a volume whose deletion only a host's journal showed, and stored no pending tombstone, so
  the space leaked (`DeletionThatOnlyAHostHasStoredGetsItsTombstone`). It now repeats the deletion.
- A tombstone waited for `confirm_history()`, which shows that etcd was not rolled back, but not that any replica has stored
  the deletion. A restore could bring back a tombstoned volume (`DeletionThatNoNodeHasStoredFreesNothing`). This one was
  found by reading.
- The grant for a volume with two silent hosts waited for 4 s of silence within one call, on top of serial pings. That took
  over 15 s, so a client with shorter calls never got one. The managers' check of their own visibility is enough.
- A hidden volume whose root was destroyed never got its tombstone, since no holder could read its catalog (2 of 550 random
  seeds; `B10HiddenVolumeWithADestroyedRootIsFreedWithItsLastUser`). Only in that case do the records decide. Every owner of a
  reference has a record first, and an unproven generation decides nothing.

## Mutations

Each of these made the named test fail.

| Mutation | Test |
|---|---|
| A tombstone waits only for `confirm_history()` | `DeletionThatNoNodeHasStoredFreesNothing`. Its first version passed, because it lost etcd after 8 s and a confirmation waits 10 s for lagging replicas |
| A revert keeps the cache stamp | `I20ReadCacheThatWasSavedBeforeTheRevertIsDropped` |
| A manager that is cut off grants a root lease | `WorkingHolderThatOneManagerCannotReachKeepsItsLease` |
| A host's leases are not counted | `CopiesAreSpreadOverTheHostsWithBoundedConcurrency` |
| The copy ignores the free space | `B8CopyWaitsInAFullClusterAndDoesNotKeepItFromBeingEmptied` |
| The guest's reads keep the former parent | `B6ConcurrentWritesAndDiscardsWinAndTheGuestKeepsItsLease` |
| The copy reads at 1,000 times the clone's rate | `B12CopiesLeaveAnotherVolumeItsPaidRate`: the other volume fell to 53% of its paid rate |

## Later

A holder that answered pings but could not reach the storage nodes kept its root lease. That is
[fixed](../bugs/isolated-host-keeps-root-lease.md).
