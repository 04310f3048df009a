# The manager's use of etcd

## Problem

Every host shard asks a manager for news once a second, and a mirror failover waits for one lease
update. Managers are stateless and all active, so anything that one caches can be outdated.

## Decisions

**One watch over all keys.** Each manager keeps every record in memory, indexed by host. A watch per
prefix would avoid receiving the placement map, but then the cache would not be one snapshot, and its
revision would not advance with writes elsewhere. With one watch, "read any key, wait until the cache
reaches that revision" is an exact barrier, which list, status and the node commands use. With 70,000
volumes and 2,400 hosts in the simulator, an unchanged `SyncHostRequest` costs 60 µs including the
client and the simulated network, and a status in which nearly every volume has a problem 0.23 s
(`manager_test --gtest_filter='FleetScale*' --gtest_output=xml`, one run).

**A lease update takes one round trip.** Reading the volume, reading its hosts and committing would
take three. The manager instead applies the request to its cached records and compares the revisions
of the volume and of every host in the transaction, so a successful commit proves that the response
is current. A conflict, or a rejection computed from the cache, falls back to linearizable reads. The
manager's own writes enter the cache ahead of the watch, or the second of two quick updates would
always conflict.

**No tombstones.** Deletion is inferred from an allocated id without a record, which keeps etcd's size
proportional to the live volumes. It is safe only if the cache never sees the counter ahead of the
volume, so the counter is the one record that never enters the cache early.

**Registration names its predecessor.** Incarnations are random and have no order. A list of retired
incarnations fails for a process that died before its first request arrived. A counter on the disk
fails when the disk is emptied. Making the sender repeat the registered incarnation costs one more
round trip at a restart and covers both.

**Marks have their own keys.** In the node record, a mark would resend that record to every partner
every 10 s.

**Commands are repeated attempts.** Each is a function from the current records to a result, so a
retry after a lost reply and a retry by the operator run the same code. A command remembers only the
volume id and the attachment generation that it saw first; without the latter, two forced attachments
would take the volume from each other until their deadlines.

**Each salvage attempt takes a new epoch.** A fixed epoch would break the backend's rule that an epoch
writes through one session only. The batch in progress is recorded before it is written, so the next
attempt rewrites exactly the blocks that replicas may disagree on (I15).

## Wrong guess

A command returned "etcd is unavailable" once 3 s lay between its first and its latest store error.
With 5% lost replies, two unrelated losses were enough, and a long salvage would have failed on any
two. It now gives up only while the watch is failing too.
