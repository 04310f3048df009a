# First checks of the changes after 38b6b234

Two independent testers (models), who wrote none of the code, each had half an hour with real processes of commit 180e2933 on a busy machine. **Neither found lost data or a stale read.**

| Part | What ran | Finds |
|---|---|---|
| The data path, back threads, collection and repair | 19 checked runs with 1.5 million requests: 202 power cuts, 158 kills, 121 stops, 89 pauses, 265 network and 64 disk faults, and 3,976 corrupted cache pages. 131 blocks of one run had no verdict | [Retained garbage filled the cluster](../bugs/retained-garbage-fills-cluster.md) |
| Upgrades, `check-stop`, migration and restores | Two soaks of rollbacks, kills and finalization; 18 rack restarts; 122 etcd restarts; three migration soaks with about 1,100 refused aborts; 921 kills under vhost-user writes | [New nodes block a restore](../bugs/new-nodes-block-restore.md), and a [repeated write](../bugs/repeated-write-takes-effect-twice.md) over concurrent partial writes |

Each tester's checker rejected injected faults. Only some power cuts dropped unsynced writes, and one short control on disks that ignore syncs showed no violation, so it proved nothing.

## Leads

- A revoked etcd member counts as a voter for `check-stop`, but often cannot rejoin after a restart.
- At its timeout, `check-stop --wait` sometimes prints "etcd is unavailable" instead of the blockers.
- After five of nine storage nodes returned, the health once took over 60 s to become `ok`, at a load average of 150.
- By reading, the refusal of another cluster's device still advises zeroing it, without naming an emptied etcd.

## Not tested

Upgrades and migrations under partitions or with QEMU; a reader's lease under a rollback of etcd; `check-stop` in a full, encrypting, incomplete or refused state; metadata backups above 1 GiB;
reports of real loss; `node abandon`; retained garbage after a drain or a restore; and raw block devices.
