# Two rolled-back logs replaced newer data on the backend

The documents already had this limit. The script is `joint_log_rollback.py`. Both hosts restarted on images
from 3 s earlier, and destaged an old record over the new contents.

## Cause

Recovery consulted only the copies and etcd, which learned of progress every 10 s.

## Fix

Three witnesses now count. `volume destage` stores its trim point in etcd before it succeeds. A registration
also compares the high-water mark that its manager has received but not stored, which is at most 1 s old. And
a batch number includes the committed sequence: if every copy has restarted, recovery reads the versions of
the dirty chunks, and refuses a log that ends before them.

Only a dirty record can hide or replace data on the backend. Asking about the whole volume would cost a call
to every storage shard for each volume after a power loss.

Storing the trim point at first let the copies forget their own, which a restore of the metadata could still
need. They now keep it while their fragment is open.

## Test

`JointRollbackTest` has a case for each witness.

## What remains

A write that no witness has seen leaves a state that equals a power loss at the time of the images, so no fix
is possible. `WriteWithoutAnyWitnessIsNotServedStale` is an expected failure.

Recovery waits 2 s for a storage node, because a volume must serve while the backend is down. A batch records
the sequence at its start, although a streaming writer adds parts to it later. A manager does not know the
unstored marks of the others.

## Costs

One etcd commit for each `volume destage`, and one query for each dirty region after both hosts have crashed.

The script's control, in which both hosts crash and only one is rolled back, is now refused. The manager
detects that rollback after 1 s instead of 10 s, which makes it [a loss with a crash](bug-loss-and-crash-refuse.md).
Ignoring the unstored mark would serve it, but also a joint rollback of writes that were not destaged.
