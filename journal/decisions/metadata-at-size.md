# Metadata of 350,000 volumes and five million snapshots

**Problem.** At that size no manager could start ([listing](../bugs/quadratic-metadata-listing.md), [compaction](../bugs/compaction-invalidates-listing.md)), and a backup was close to
[its limit](../bugs/metadata-backup-too-large-to-restore.md). The target is a manager that serves leases 20 s after its start.

**Method.** The phases of `bench/metadata_size.py`: one etcd member, one manager, three storage nodes with replicas, and two hosts, on a disk. **All shared four CPUs of a machine whose
load was 45 to 110 on 32 CPUs**, so the elapsed times are noisy, and the CPU times are the better figures. Each is a single run unless it lists several. A start ends when a new attachment has read a block.

## A tenth of the size

| | 38b6b234 | With the listing, the shared entries and the sliced replicas |
|---|---|---|
| Start | 74 s | 2.8, 2.9 s |
| Its CPU time: etcd; manager | 79 s; 4.7 s | 2.0 s; 1.1, 1.4 s |
| The manager's peak memory | 931 MiB | 450 MiB |
| Restart of all replica nodes | 15.9 s | 7.2 s |
| Its CPU time: a storage node; manager | 9.0 s; 11.4 s | 3.3 s; 1.6 s |
| A storage node's peak memory | 874 MiB | 534 MiB |

The listing accounts for etcd's time, and the shared entries for the memory. They were not built separately.

## Full size: 5.7 million keys

| Phase | Elapsed, s | CPU of etcd, s | Of the manager, s | Of a storage node, s | Peak of the manager; of a storage node, GiB |
|---|---|---|---|---|---|
| Start, first version | 24, 29 | 32, 33 | 18, 22 | 0.2 | 3.3; 4.8 |
| Start | **31, 29, 26** | 28, 26, 28 | 19, 15, 14 | 0.4 | 3.3; 3.8 |
| 10 s idle, with scans | | 0.4 | 2.6 | 0.1 | 2.7 |
| 10 s idle, with work sets | | 0.3 | **0.3** | 0.1 | 2.8; 2.6 |
| Start of all processes | **145** | 91 | 49 | 58 | 3.2; 4.2 |
| Backup of 835 MiB | 6.2 | 0.2 | 3.4 | 0 | 3.6 |
| Restore into an empty etcd | 189 | 258 | 85 | 1.0 | 9.8 |
| First lease after it | 46 | 2.4 | 23 | 15 | 6.5; 4.1 |

etcd's resident memory, with its mapped file, peaked at 6.5 GiB.

**The target of 20 s is not shown.** A start computes for about 42 s on four shared CPUs. etcd's 27 s divide among four requests, and the manager's 14 s mostly follow them, so
an idle machine should need about 20 s (estimated). Applying each page as it arrives would overlap the two.

## Changes

| Change | Reason and gain |
|---|---|
| One immutable copy of each entry, in B-trees | The store kept each key three times, and the cache twice more. A copy of the replica now costs 32 bytes for each key, which also gives a backup its consistent view |
| etcd's two unused fields are declared | As unknown fields they took about 8% of a start's samples |
| The access versions read only their three prefixes | Their first request copied and sorted every entry |
| A replica node applies each page when it arrives, and encodes and frees its replica in slices | All of that ran at once after the last page, on a shard that serves I/O. The file's format is unchanged: a key that changes meanwhile appears again on a later page. The stalls were not measured |
| Work sets | Four loops scanned all volumes 5.5 times a second. `get_work_set()` keeps the volumes that satisfy a predicate, and each changed record updates it. A load or a new term discards the sets. 26% of an idle manager's thread became 3% |
| A restore has eight transactions outstanding within a family of keys, and builds them when they are due | One at a time, a tenth of the size took 49 s. The full size takes 189 s, nearly the 177 s in which the benchmark fills etcd. The order among families stays, since an interrupted restore may become a source |
| A restore copies the snapshots only once all nodes have reported | Each attempt, every 250 ms, copied them. Not measured |

A set for each loop, with hooks in `apply_volume()`, was the first idea. The predicate needs no registration, and a test can count its evaluations.

## Compatibility

With 34,028 keys, which fill five pages, real processes of 38b6b234 restored an empty etcd from the journals that this version had written in slices, and accepted its backup. This version
restored a backup that its command line had fetched from a manager of 38b6b234. That was one run by a script, and is no test.

## Wrong guesses

- The benchmark first copied a volume that still needed a root lease. The managers then granted 35,000 leases for roots that did not exist, and one detach of the real volume timed out on 38b6b234.
  With the new listing, that run took 277 s until its first lease. Why so many failing root leases delay another volume was not examined.

## What stands in the way

1. **A replica node fetches its whole replica at each start,** after it has read its file on the shard's thread. With etcd's own start, that makes the 145 s above, against a target of 60 s for a
   power loss. Fragments wait for a quorum of the replicas, so the same transfer causes the 46 s after a restore. A digest of the keys and revisions would let a node keep its file.
2. A journal's frame must stay below Protobuf's 2 GiB. After a refusal it holds two replicas, which at this size is close to that. A replica does not confirm commands while it rewrites its file.
3. A restore plans on the manager's thread, and holds about four copies of the metadata. The full size was run with one manager only; a quarter of it took 100 s with three. With several, a client
   leaves a manager whose thread is blocked, and uploads again.
4. A gap in the watch still reloads all keys, and stops that manager for as long as a start.
5. These still scan all volumes: `status`, recoding while a group is closed, and the survey of waiting data. The scheduler reads all schedules in slices.
