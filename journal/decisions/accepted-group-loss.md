# Accepting the loss of a placement group

## Problem

A group whose devices are all gone refuses writes, so that a device that returns has missed nothing
([replica-devices.md](replica-devices.md)). If none can return, that lasts forever. A hash spreads each volume
over all groups and a log is trimmed only as a prefix, so one lost group eventually stops every volume's
writes, and the target of a salvage too.

## Options

These were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Mark the remaining replicas complete | Lost blocks read as zeroes, and a rolled-back device serves old data |
| Store a bad-block record for each lost chunk | Nobody knows which chunks existed, and one record for each possible chunk fills the record pool |
| Redirect the group's chunks to other groups | Needs a second key for each chunk in deletion, capabilities and the hosts' routing |
| **Empty the group, and let unwritten blocks of older volumes fail** | Chosen. Two numbers in the group's entry, and one more record on each of its devices |

The cost is that a block of an older volume that was never written fails too, if it lies in that group.

## What soundness needed

| Hazard | Rule | Failing test without it |
|---|---|---|
| A device that returns, or was rolled back, holds old versions, and a merge would spread them | A replica erases the group unless its loss marker equals the map's `loss_version` | `DevicesThatReturnLaterServeNoOldData` |
| Compaction extends zero ranges over unwritten chunks | Such a volume is compacted like a clone of an endless image | `DiscardsDoNotTurnTheirNeighboursIntoZeroes` |
| The erased chunk held the epoch that fenced a superseded holder's delayed write | A holder that opened the volume before the acceptance gets `kFenced`. A current one takes its lease again and continues | `SupersededHolderCannotWriteOldDataIntoTheGroup` |
| A joining shard with an old map acknowledges a write and then erases it | The write names the loss, and the shard refuses it until its map has that | `ShardThatHasNotReadTheLossRefusesWrites` |
| A repair copies from a replica that has not erased the group yet, or completes after the erasure | Both sides compare `loss_version` | None; found by reading |
| A new volume would fail its unwritten blocks forever | The map's transaction records the next volume id | Not removed; `LaterVolumeReadsZeroes` covers it |

The first design made three new replicas in sync at once, each declaring itself complete if it had no loss
marker. A replica that later lost that record would have done the same and vouched for an empty group. The group
now restarts with joining replicas only, and "nothing to copy" applies only while it has no in-sync one.

Sending the opening version with every write cost 3 bytes, and the shifted timing moved a link-limited rate test
from 0.795 to 0.741 utilization. Only writes to such groups carry it.

The command names the destroyed nodes, because silence cannot tell a destroyed node from a partition, and an
empty device cannot tell a destroyed disk from a missing mount. `node remove` could not serve as that statement:
it waits for the node's groups to move, which a lost group never does.

## A holder that opens the backend late

A holder can be superseded between acquiring its lease and opening the backend, and open it only after the
acceptance. Its map is then new enough. A seal would fail, but a sealed or handed-over log needs none, so it
destaged old data into the group: 8 of the 16 seeds of `SupersededDestageTest` returned data instead of an error.

The lease must be current at some time after the opening. A later holder then writes either after the acceptance,
so that its epoch remains, or before it, so that this holder's `opening_map_version` is refused.

| Option | Result |
|---|---|
| Read the record before serving | One more etcd read in a migration's pause |
| Read it before each round | Destage stops while the managers are down |
| **Confirm once, beside the opening of the fragment** | Chosen. Only destage and repair wait, and only with recovered dirty records and no seal. The first of a linearizable read, a valid read lease and a committed record ends the wait |

The first test restarted the owner, and passed without the fix: a new process gets its capability when it opens the
backend, and a superseded one is refused. The fault needs a capability from an earlier lease of the same process,
and storage nodes that have seen no later one since their start.

## Limits

- The random fault injectors do not run the command. Twenty seeds interrupt the erasure with power losses.
