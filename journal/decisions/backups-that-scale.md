# Backups that scale

## Problem

An operator's trial showed an incremental backup without changes reading 324 MiB, the whole previous backup. That read was the fix of
[a real bug](../bugs/backup-reuses-damaged-object.md). There was no schedule, retention or age metric either.

## What replaces the read

| Option | Result |
|---|---|
| No check, and marks left by `verify` | Rejected: it helps only after a `verify` has run |
| Sizes and checksums in the indexes | Rejected: an index would change whenever a pack is verified again, so unchanged regions would no longer share it |
| One record per volume, overwritten | Rejected: a creation that runs beside a `verify` writes back "intact" for what that has found damaged |
| **Records under random ids, merged by each reader** | Chosen. Damage prevails in a merge, and losing a record costs only reads. Release 0.1.0 never lists the directory |

A write counts as evidence for a creation. Otherwise the first incremental backup would still read everything. It does not count for a
prune, which reads each new pack back once. The fingerprint comes from the write's own answer and not from a later listing, so a change
during a long backup is noticed.

A directory has no stored checksum. An object's last 16 bytes are its authentication tag, but reading them costs a seek for each of 125,000
packs of a 500 GB volume, and a changed byte elsewhere leaves them equal. The status change time costs a `stat`, and catches a write that
restores the modification time.

An unchanged backup of 2 GiB in MinIO took 2.9 s and 6.2 CPU seconds of the command and the server with release 0.1.0. It now takes 0.6 s and 0.5,
most of it the key derivation. One of 2,000 GiB with 64 KiB in each takes 1.0 s in a directory and 2.8 s in MinIO, since it reads every index.

The price: damage that the store does not notice reaches new backups for up to seven days. `SilentDamageIsRepairedAfterSevenDays` shows both
halves.

A backup with changes rewrites its volume's records: by calculation about 5 MB for 500 GB, which is less than the listing of its packs.

A stricter prune would reread whatever the kept backup does not share with every deleted one. With hourly and daily rules, that is a day's
changes each hour. It was not built.

## Where the schedule runs

The managers hold no password or S3 credential, and no bulk data may cross their threads. So the schedule is a client process without state:
the names of its snapshots and backups say what is done. It shares `base/schedule.h` with the managers' snapshot schedules.

- **Names have a tag** of the repository and the volume's id. Without it, two schedules for two repositories, or a snapshot schedule with the
  same name, delete each other's snapshots, and a recreated volume collides with its predecessor's backup.
- **An interrupted backup is finished first.** A first backup that outlasts its interval would otherwise start anew after each failure.
- **Only incomplete backups older than a finished one are deleted.** My first design deleted failed attempts before the next. A second process
  could finish such an attempt and prune its predecessor meanwhile, which left no backup.
- **A backup whose `incomplete/` object remains is not relied on,** since its creation may still withdraw the manifest.
- **A volume that the cluster cannot serve fails after five minutes without progress,** and failing volumes get half of the jobs. With only
  `--timeout`, four such volumes stopped all others for a day.
- **The CSI driver ignores the schedule's snapshot.** It refuses to delete a volume that has snapshots, so no such claim could have been deleted.
- **Retention counts periods that have a backup,** and never an age. A schedule orders by its own names, so the managers' clock cannot make it
  prune what it has just stored.

## Many volumes were the worst gap

I expected the data path to be. But a scheduled run listed `backups/` and `confirmed/` about 14 times for each volume, so a pass was quadratic.

| Change | Listings of all backups for each volume |
|---|---|
| At first (counted in the code) | About 10 without a prune, and 14 with one |
| A creation lists only its name, and asks the roster too | 4 fewer |
| The parent, the roster's repair and the schedule's state use the roster and a listing of up to ten minutes ago | 0 without a prune |
| The collection reuses what it has read | 2 with a prune, which concurrent jobs share |

`OnlyTheCollectionListsAllBackups` holds the last two figures. The collection's listings stay, because a roster can lose a name, and the data
of an unseen backup would be deleted. A pass that prunes is therefore still quadratic; an index by volume needs a new repository version.

`bench/backups.py many --store s3` has 100 volumes with 1 MiB each. These are MinIO's CPU seconds, in one run of each version:

| Step | Backups present | Before | After |
|---|---|---|---|
| The first pass | 0 | 8.8 | 6.3 |
| The second | 100 | 11.9 | 6.4 |
| The third, which prunes | 200 | 22.6 | 11.6 |
| `backup prune`, which now runs 8 volumes at once | 200 | 8.1 (9.1 s of wall time) | 3.0 (1.9 s) |

What remains is constant: 40 to 70 ms of the manager's and etcd's time for each volume, and as much in the command.

## The data path

CPU seconds for each GB of incompressible data, from 3 GiB on tmpfs with MinIO. The machine had 32 cores and a load of 30 to 60, so these
are upper estimates. The wall times of 6 to 9 s reflect that load, so **1 GB/s is not shown**; it needs a run on an idle machine.

| | Command | The host's shard | Its back thread | Mirror | Storage nodes | MinIO |
|---|---|---|---|---|---|---|
| Backup | 3.9, with a directory 1.9 | 0.5 | 0.5 | | 0.9 to 1.3 | 3.6 to 3.9 |
| Restore | 2.1, with a directory 1.6 | 1.0 to 1.1 | 1.1 | 0.8 to 1.0 | 2.5 to 2.7 | 1.3 |

- The command and the servers use many threads, but one volume uses one shard and one back thread. By these figures they bound a backup at about
  1.9 GB/s and a restore at about 0.9 GB/s. A restore is the write and destage path, so it gains from their speed.
- A fifth of a restore's command was `std::ranges::copy` of bytes, which GCC 12 compiles to a loop over single bytes. `std::copy_n` took the
  command's user time for 3 GiB from 3.8 s to 2.4 and 2.7 s.
- Two thirds of a backup to S3 are libcrypto: MD5, SHA-256 and AES-GCM. Object Lock needs the MD5, and a bucket policy may refuse an unsigned
  payload, so both digests stay.
- Zeroing pages was 43% of the command in a short profile, and I suspected the buffers. It was scrypt's 128 MiB and the files on tmpfs.

## On an idle machine

Three runs of `bench/backups.py dense --size-mib 4096 --rounds 1` at 2e971eb0, to a directory, with 32 cores for everything: a full backup took 3.9, 4.5 and 4.3 s, an unchanged one 0.4 to 0.7 s, and a
restore 4.6, 5.9 and 5.2 s. So backups reach about 1 GB/s and restores 0.8, close to the bound above. S3 was not timed there, nor was the former release.
