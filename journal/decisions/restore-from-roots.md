# What a restore from the roots would remove

## Problem

After a rollback of etcd, two histories exist, and the restore merges them. That has no general solution, so each bug added a case.
The merge, the replica nodes and the node journals had 4,620 lines at 1e356d5 and have about 4,400 now, tests beside them included.

The guess was that stripe roots and the refusal of old peers would remove most of it. **They removed little**: the merge of placement maps and the polling of old
replica nodes went, and snapshots, references and the group table brought new cases.
A root proves which *destaged* state is current. It has no name, size or list of log fragments, so only etcd and its replicas can say where
the writes after that state are.

## The alternative, which is not built

Store the name, size, lease nonce and untrimmed fragments in the root too. Write a fragment there before its first acknowledgement, and a seal before anything depends
on it. A restore would then load a backup, start a generation, and read every root.

| Part | Lines | Under that rule |
|---|---|---|
| `history_merger`, `node_merger` | 510 | Removed: no refusal is lifted by a merge |
| `replica_quorum`, `replica_nodes` | 750 | Removed: a root's quorum replaces theirs |
| `restore_plan`, `restore_sources` | 1,510 | An estimated quarter remains, to advance ids and epochs |
| `node_journal` | 760 | Only each node's highest position remains, to detect a rollback |
| `metadata_restorer`, `plan_values`, `plan_writer` | 860 | Mostly kept |

That is an estimated 3,000 lines. It would also detect a rollback that takes the nodes' state directories with it, since the evidence would be on the drives.

## Its costs

- Replacing a mirror would wait for two of a root's three drives, so a host that cannot reach storage would stop writing at its mirror's failure.
- Rates, labels, drains, schedules and revocations since the last backup would be lost with etcd. Today a restore keeps them, and revocations must survive one.
- It changes the root's format, and a restore would read 150,000 roots.

Nothing here was measured but the line counts.
