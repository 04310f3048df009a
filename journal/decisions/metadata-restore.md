# Restoring the metadata

## Problem

An old etcd is valid by its own rules, and wrong. It allocates the ids of newer volumes again, names
copies that were replaced and replicas that were evicted, and calls a volume detached that has dirty
data. The nodes stored no record, so after a power loss none could contradict it.

## Options for the restore

Only the last was built. The others fail by the counterexample given.

| Option | Result |
|---|---|
| Write the backup and raise every epoch | Stops the reuse of epochs, and still serves from outdated copies |
| Rebuild the fragments from the write logs | A mirror that was down while its volume was destaged and released still has records, and no node has a trim point that says they are obsolete. Replaying them overwrites newer data. The backend's block versions do not help: they carry the lease epoch, not the sequence |
| Use the records in the memory of running hosts | Exact while they run, and empty after a power loss, which is when etcd is most likely lost |
| Add tombstones of deleted volumes to either | Without them a deleted volume returns and reads as zeroes. With them, a name that was deleted and reused still denotes the old tenant's volume if that one was never written. Each new kind of record needs its own argument |
| Replicate every key to the storage nodes, and journal on each node the records that it acts on | Chosen. The replica is generic over keys. The journals close its lag of a second, and the logs' epochs check the result |

A synchronous replica would close the lag without journals, but a failover would then wait for
storage nodes. The backup file ends up as the least important source. It still identifies the cluster
and lists the nodes to wait for.

## Options for detection

Comparing revisions alone fails: a rolled-back etcd passes the lost revisions again as soon as
managers write. So each manager start, and each return from an outage, appends a random term, and a
position is a term and a revision. The position comes from the watch, not from the latest read;
otherwise a manager could pair a new revision with a term that another manager has just ended, and
report a rollback that never happened.

The first plan restarted every node and manager after a restore, because they compare cached records
by revision. Adding `generation << 40` to each revision in one wrapper of the store made that
unnecessary, and running guests see only a stall.

## What went wrong

- The journal first waited 50 ms between writes. In 3 of the first 30 seeds a power loss inside that
  window left a volume refused, and in one it undid an attachment that had no write yet. Writes now
  follow each other at once.
- A command directly after a successful restore failed with "a restore is incomplete", since the
  manager's watch lagged. A refusal is now confirmed by a linearizable read.
- A second restore directly after a first refused every volume in 4 of about 600 seeds, and after a
  partial fix some volumes in 3 of 1,000. Nodes that had not yet learned of the new generation looked
  as if they had diverged from it. A position of an earlier generation now counts as judged.

## Mutations

`RandomRestoreTest` passes seeds 1 to 1,000. Each change below makes a test fail; the counts are of 60
seeds.

| Mutation | Random seeds that fail | Scripted test that fails |
|---|---|---|
| Accept every position | 34 | Four |
| Compare revisions, not terms | 1 | `RollbackIsDetected...` |
| Ignore the storage nodes' replicas | 31 | `CreationsAndDeletions...` |
| Ignore the journals' records | 8, each by a refusal | `MoveThatNoReplicaHasSeen...` |
| Ignore them and the logs' epochs | 7, four by a stale read | The same |
| Storage shards stay caught up | 0 | `ReplicaWhoseEvictionIsLost...`, written because the seeds missed it |
