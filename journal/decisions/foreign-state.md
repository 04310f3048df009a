# State of other clusters, and evidence of a rollback

## Problem

Any position that etcd did not contain declared a rollback, for good. A host with the journal of a
staging cluster thus stopped all commands. The advised restore took the witness's cluster id as the
true one, so it rejected the cluster's own backup and waited for a replica that no node had. Meanwhile
the storage shards had joined it and dropped their read permission (I15), which only a manager gives
back. That was the hang of backend reads; emptying etcd and restoring again ended it.

The evidence was also one read, and etcd 3.4.23 can answer a linearizable read from an old revision
after a pause.

Any restore that waited, for example for a dead node, blocked reads in the same way. The shards now
drop the permission when the restored map arrives, and until then refuse only requests that carry it.

## A foreign node or an emptied etcd?

Both show a node with one cluster id and etcd with another.

| Option | Result |
|---|---|
| Always refuse the node | An emptied etcd is never reported, and commands build a second cluster in it |
| Configure the cluster id on every node | A new required setting, copied along with the rest of a wrong machine |
| A majority of nodes decides | Any number of foreign nodes must be harmless, and a manager does not know the size of a lost cluster |
| An etcd with a placement map is a cluster; without one, at least two witnesses that outnumber its nodes declare the rollback | Chosen. The map exists seconds after three storage nodes register, and before any write is acknowledged |

A blank node may register in the emptied etcd before the witnesses arrive. Its position is marked
provisional, so that the temporary id is never written to a device label.

## Devices

A cluster id in the label alone leaves out the devices of the first release, and would bind a foreign
one to whichever cluster saw it first. The contents alone (the chunk store's map id, the prefix of the
volume ids in a log) cover those, but each shard is judged separately: a shard with an empty log would
join and accept records, and both clusters would then refuse the device. So both are used. The label
is written once every shard has been accepted by its contents.

The node opens its log or store before a manager has judged it, because a restore needs the log's
epochs while no manager accepts a registration. That replay changes no contents.

## Stale reads

| Option | Result |
|---|---|
| Read twice before declaring a rollback | The same member can be stale twice, and other reads stay exposed: a stale volume key with a current `cluster` key reads as "deleted" |
| Reject reads below the highest revision seen | Free, but a new lease holder's read of the map (I16) has no causal path from the eviction that it must see |
| Put each read into a write transaction | Exact, with one Raft entry for each read |
| One barrier for all concurrent reads | Chosen. Exact, with at most one outstanding entry for each manager |

A read now takes one to two commit latencies longer. The simulated stall limits and the fleet tests
pass unchanged. An idle manager makes about four barriers a second, for its reads of the map.

The changed timing exposed three older races:

| Test | Cause | Fix |
|---|---|---|
| Random restore, 1 of 200 seeds | The restore began before any witness had reported, and preferred the rolled-back etcd to the replicas | A report to the restore can be the witness |
| A read on a migration's source got no reply | Its retry waited 20 ms for a new epoch, and the export ended after 10 ms | The end of the migration wakes it |
| Writes stalled after a storage node lost power, 2 of 150 seeds | The suspension took up to 1.5 s, about what the dirty budget held | A host's report ends the second poll early |

Every revision changes a key, so the watch of all keys must deliver consecutive revisions. A dropped
last event shows no gap; the barriers reveal it instead.
