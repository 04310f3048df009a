# The shard of a volume

## Problem

A volume's shard key is chosen at its first attach: the shard of that host with the least paid rate.
On an idle host that was always shard 0. Volumes that were each prepared on an idle host, as an image
pipeline does, later shared one shard and its part of the dirty budget. With eight such volumes on
four shards, 38b6b234 served 138,000 to 178,000 cached reads a second, against 486,000 to 609,000 when
they were first attached together.

## Options

| Option | Result |
|---|---|
| Choose the shard at every attach | Not built; see below |
| **Break ties by the volume's id** | Chosen. Volumes with consecutive ids get different shards. It changes no format or protocol, so hosts of any release follow it |

The tie-break does not move an existing volume, and it balances later attachments only on average: two busy
volumes can still meet on one shard.

## What a choice at every attach needs

The key selects the volume's shard on every host, so it also locates the copies of each fragment, the
lease holder, and the journal that reports the volume after a restore of etcd. From reading the code:

- It may change only while the volume has no lease and no fragment. A forced attach and a migration always
  have both, so they need a key for each fragment and for the lease, which older hosts would ignore.
- `grant_root_lease` relies on two shards of a host never acting on one volume. A lease and a copy name
  a host and its incarnation, which all its shards share, so the former shard could take the new
  lease for its own unless it checks the key of every record.
- A restore of etcd may bring back the former key while the new shard holds records.

Each needs the cluster version's gate and the simulator's random scenarios, which is more than a
change of `choose_shard_key`.
