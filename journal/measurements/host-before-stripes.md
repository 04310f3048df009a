# Host measurements before stripes

These runs used three replicas of chunks and no encryption. The
[manual](../../docs/reference/performance.md) has the current figures.

Unless a section names another machine, they are from a 32-core AMD EPYC (Zen 3) virtual machine
that ran the whole cluster. Latencies are in µs, as p50 / p99 / p99.9. "Disk" is one ext4 virtio
disk that holds both caches.

## Full-host variations before stripes

**All remaining figures on this page precede stripes and encryption, and were not measured again.** They are of commit 200f777 or earlier,
unless a row names another. Each row gives the arguments of `bench/performance.py --medium tmpfs`, with a warm-up of 5 s.

| Variation | Arguments | 4 KiB write | Target |
|---|---|---|---|
| NBD, three runs of 89d9c99 | `full-host --protocol nbd` | 107 to 157 / 803 to 1,851 / 2,785 to 4,817 | A p99 of 400: **missed** |
| A fifth of the rate | `full-host --duration 6 --bench-options '--rate-scale 0.2 --working-set 2GiB'` | 50 / 188 / 481, on 3.5 cores | |
| 1.5 times the rate | `full-host --duration 10 --bench-options '--rate-scale 1.5'` | 85 / 3,637 / 9,175; a backlog of 1.7 s with a busy hypervisor | A p99 of 1,000: **missed** |
| Eight partner hosts | `partners` | 67 / 385 / 1,966; a p99 of up to 1,008 in shorter runs. The hypervisor was busy in each | A p99 of 300: **missed** |
| tmpfs through io_uring | `full-host --io-uring --duration 8` | 332 / 4,882 / 6,980, on 4.9 cores | |
| A loop device over tmpfs | `full-host --medium loop SMALL` | 365 / 2,687 / 5,964, from a build with experimental variants | |
| Disk, one loaded host | `full-host --medium disk --duration 6 --cluster-options '--cache-size 3GiB' --bench-options '--working-set 3GiB'` | 1,343 to 1,434 / 3,686 to 4,260; 0.1.0 gives 1,630 / 3,375 | Twice the p99 of `full-host-fio`: met, but fio saturates the disk, at 8,978 / 26,870 |

`SMALL` stands for `--duration 4 --cluster-options '--cache-size 1536MiB' --bench-options '--working-set 2GiB --warm-up 3'`.

**The tmpfs figures depend on the mapping**, through which a shard stores a small write in about 1 µs. With io_uring,
kernel workers do each shard's tmpfs writes in order, and take turns at the inode lock. A loop device needs no workers,
like NVMe, but one kernel thread does all of its 66,000 operations a second in order. In both, a small write waits for
large ones and for the read cache's, which parallel NVMe queues avoid. On the disk it waits for flushes that follow each
other without a pause ([journal](../decisions/device-path.md)).

## During a failure

One loaded host with two mirrors, on tmpfs, with `--duration 5`. A stall is the longest request, and the backlog adds
the time to catch up. The targets are a stall of 50 ms after a kill and 250 ms after a pause, a catch-up of 1 s, and for
the other volumes twice their usual p99. `no-failure` was not measured; the worst p99 in `storage-failure` is 202.

| Scenario | Write stall, ms | Read stall, ms | Backlog, ms | Worst p99 of the other volumes | Targets |
|---|---|---|---|---|---|
| `mirror-failure` | 45 | 19 | 45 | 237 | Met, with little margin |
| `mirror-pause` | 182 | 157 | 225 | 4,588; 215 for the busiest | The worst p99 is **missed** |
| `storage-failure` | 3 | 29 | 0 | All are affected | Met |
| `storage-pause` | 107 | 156 | 256 | All are affected | Met |

## One volume

`single-write` uses vhost-user, and the others use fio over NBD.

| Workload | Arguments | Result | Target |
|---|---|---|---|
| 4 KiB writes, depth 1, tmpfs | `single-write --duration 5` | 25 / 58 / 105 | A p50 of 35: met |
| The same on the disk | `depth-1 floor --medium disk --duration 3` | 317 to 367 / 494 to 545; the floor's p50 is 245 to 343 | 1.15 times the floor: **missed** in three of four runs (1.04 to 1.40) |
| 4 KiB writes, depth 32, tmpfs | `depth-32 --duration 5` | 75,100 IOPS | 100,000: **missed** |
| 1 MiB sequential writes in steady state, tmpfs | `sequential --duration 5` | 909 MB/s | 1 GB/s: **missed** |
| The same within the dirty budget, one shard | `sequential-burst` | 1,109 to 1,212 MB/s; the first pass 964 | 1.5 GB/s: **missed** |

`--peer` runs the fio scenarios on another system. On the disk of another machine of the same type, a
two-copy QEMU quorum mirror took 733 to 766 / 1,004 to 1,139 at depth 1, and Ceph 16 RBD with two copies
gave 6,512 IOPS at depth 32. Debian's Ceph is old and lacks tcmalloc. The depth 32 row above is on tmpfs,
so it does not compare with that.

## Limits of one host, on tmpfs

| Workload | Arguments | Result | Target |
|---|---|---|---|
| 300,000 writes/s offered | `burst --duration 5` | 329,000 completed while catching up, with a backlog of 1.4 s | A p99 of 1 ms: **missed** |
| A closed loop | `efficiency --duration 4` | 236,000 to 293,000 writes/s; 34,000 to 48,200 per core of both hosts, in four runs | 50,000: **missed** |
| 30 idle volumes | `idle --duration 4` | 0.8% of a core | 2%: met |

A partial write to a block that holds data and is not cached waits for one backend read. Random 512-byte writes at
depth 1 over NBD reach 3,872 to 4,082 IOPS there, and 7,384 to 8,493 on cached blocks. `bench/wide.py partial` measures
these writes, and its other scenarios time operations at unusual sizes.

## Storage width

`storage-width --duration 5 --bench-options '--working-set 1GiB'` compares the CPU time for each write with 4 and
with 64 storage nodes. Unlike the rest of this page, these two runs are from a busy Zen 5 machine.

| Process | 4 nodes, µs | 64 nodes, µs | Target |
|---|---|---|---|
| Hosts | 74 | 69 to 88 | 20% more: met |
| Storage nodes | 52 | 83 to 102 | 50% more: **missed** |

## Memory

`host_memory_benchmark` fills every index of a host with a 2 TB cache device: 30 own and 30 mirrored
volumes at their record limits, with scattered 4 KiB records, and a read cache in which every slot holds
data. The target is 5 GB. Recently written data takes up to 128 MiB more for each shard.

| Index | Entries | Resident memory |
|---|---|---|
| Dirty indexes | 6.1 million | 0.21 GB |
| Log index | 12.2 million | 0.25 GB |
| Read cache | 366 million | 4.10 GB |
| Total | | 4.56 GB |

## Amplification

Counted once on version 0.1.0, with temporary counters in the device layer, at half of the full-host rate and at depth 1.

| Load | Backend device operations per guest write | Log bytes per guest byte, on each copy | Read cache bytes per guest byte |
|---|---|---|---|
| Full host | 2.3 | 1.1 to 1.4 | 0.7 to 0.9 |
| 4 KiB writes at depth 1 | 3.0 | 2.0 | 0 |

## A tenant that offers 1.5 GB/s

```sh
bench/noisy_neighbour.py --duration 8    # --heavy reader makes the tenant read from the cache
```

Two hosts have one shard each and mirror each other. Four neighbours, two on each host, write 4 KiB
blocks at their paid rates, 10,000 a second in total. Four storage nodes model 200 MB/s devices.

| The heavy writer's rate, MB/s | Neighbours' worst window | Their write p99, quiet, µs | Noisy | Ratio (target: 1.5) |
|---|---|---|---|---|
| 523, falling to about 360 | 99.8% | 136 to 139 | 175 to 210 | 1.26 to 1.53: one neighbour **misses** it |

This is one run, with the caches on tmpfs, on the machine of the manual. The ranges are
over the four neighbours. `--plot FILE` draws the rate of each volume over time.

## Overload

```sh
bench/overload.py cpu cache-device backend restart moves pauses    # --duration 120 is the default
```

The script prints each figure beside its target, and exits with 1 if one is missed. All devices are on tmpfs,
and the slow ones are modelled.

In the first three scenarios, eight volumes on one shard offer 10 times the **peak**, which is the best goodput at queue
depths 4 and 16, with 70% writes. Eight more offer their paid rates, a tenth as large. Paid rates add up to 70% of the peak.
Bold figures miss their targets.

| Limit | Run | Goodput over the peak, worst 5 s | Worst window, small volumes | Large ones | Seals | Write p50 2 s afterwards, over quiet |
|---|---|---|---|---|---|---|
| Target | | 0.9 | 0.9 | 0.9 | 0 | 1.5 |
| Host CPU | A | **0.88** | 0.97 | 1.07 | 0 | 0.6 |
| | B | **0.32** | **0.26** | **0.24** | 0 | Below 1 |
| Cache device, 400 MiB/s | A | **0.74** | 0.98 | **0.86** | **14** | 1.0 |
| | B | **0.35** | **0.29** | **0.25** | **17** | 0.4 |
| Backend, 6 × 6,000 IOPS | A | 0.95 | 0.93 | 1.06 | 0 | 1.0 |
| | B | **0.61** | **0.73** | **0.68** | 0 | 1.0 |

No run suspended a storage node. Each cluster had 8 cores of a 32-core Zen 3 virtual machine, beside three other clusters.
Run A lasted 10 s, with a window of 64 KiB beside paid traffic. Run B lasted 120 s, while the virtual CPUs waited for the
hypervisor 22% as long as they ran, so its capacity was not steady.

The other scenarios ran once, on a Zen 5 virtual machine with much other work:

| Scenario | Result | Target |
|---|---|---|
| 60 volumes restart with full budgets, on devices of 1,000 IOPS | Drained in **1.32** times the 26 s that the data alone needs. Syncs and journal writes add 19% to the operations | 1.2 |
| 65 migrations and forced attaches in 120 s, on a saturated backend | A moved volume's longest gap between writes after its handoff is 64 ms | 100 ms |
| | Worst window: 1.14 for moved volumes, 1.48 for the others | 0.9 |
| A host or a storage node pauses for 50 ms to 10 s | No other node is suspended | None |

## Failover times

`bench/failover [PATTERN]` runs each measurement three times, each on a new local cluster, and checks
every history. The load is 2,000 IOPS on a 1 GiB volume with a 256 MiB cache, so many reads and
partial writes need the backend. The `dirty` measurements fill a volume with fio and verify it
afterward; they need 20 GiB of disk and 12 GiB in `/dev/shm`.

These are from idle 8-core AMD EPYC virtual machines, with ext4 on one virtio disk, TLS and syncs. In
the `dirty` runs the cache devices are sparse files and the storage nodes are on tmpfs. A stall is
the longest latency of any request. Some machines stall for tens of milliseconds without a fault: on
another one, all six `control-plane` runs took 8 to 12 ms.

| Measurement | Quantity | Three runs, ms | Target, ms |
|---|---|---|---|
| `no-fault` | Write stall | 9, 45, 43 | |
| `mirror-killed` | Write stall | 54, 93, 27 | 300 |
| `mirror-paused` | Write stall | 200, 195, 197 | 300 |
| `dirty-4KiB-attach` | From the owner's death, with 4 GiB dirty, through `attach --force` on a third host, a read and a write | 885, 1,074, 1,037 | 2,000 |
| `dirty-256KiB-attach` | The same with large records | 835, 986, 1,041 | 2,000 |
| `owner-killed` | Until the mirror has the lease and the index | 1,570, 1,520, 1,409 | 3,000 |
| `owner-paused` | The same | 1,774, 1,773, 1,780 | 3,000 |
| `owner-restarted` | Stall of a client that reconnects every 20 ms | 194, 183, 197 | 2,000 |
| `dirty-4KiB-restart` | From the owner's death, with 4 GiB dirty, through its restart, a read and a write | 954, 940, 850 | 2,000 |
| `dirty-256KiB-restart` | The same with large records | 275, 276, 243 | 2,000 |
| `storage-killed` | Write stall; read stall | 6, 74, 68; 4, 39, 46 | None; 300 |
| `storage-paused` | Write stall; read stall | 13, 64, 10; 45, 42, 41 | None; 300 |
| `control-plane-killed` | Write stall, with every manager and etcd member failed | 11, 36, 65 | None |
| `control-plane-paused` | The same | 7, 7, 82 | None |

These simulation tests check which nodes are replaced. the manual has the stalls at full load.

| Test | Checks |
|---|---|
| `FailureDetectionTest` | A killed, paused or slow mirror is replaced in time, and an overloaded one is kept |
| `PauseTest`, `PartitionTest` | A pause or partition of one host or storage node suspends no other node |
| `SlowStorageTest` | The write stalls that a storage device of 50 IOPS causes, also during a rebuild |

Destage stops until a silent storage node is evicted, after about a second. Writes stall too if the
dirty budget cannot hold that second: with a 48 MiB cache they stalled for up to 605 ms.

## Migration

`bench/migration` moves one volume back and forth under a verifying NBD client with 16 Zipf-distributed
4 KiB requests in flight, 30% of them writes. The pause runs from the client's last completion on the
source until its first write, and a read after it, have completed on the destination. One 32-core
virtual machine that other work shared, with TLS and one etcd member.

| Pause | Caches and etcd | Moves | Median | Worst | Arguments |
|---|---|---|---|---|---|
| Under 10 MiB dirty | tmpfs | 100 | 5.7 ms | 13.3 ms (p99 12.5) | `pause --medium tmpfs` |
| The same, with a full read cache | tmpfs | 6 | 8.5 ms | 14.7 ms | `hit-ratio --medium tmpfs --count 6` |
| 4.1 to 5.3 GiB dirty in 4 KiB records | Disk | 50 | 5.5 ms | 17.0 ms | `pause --dirty-gib 4 --count 50` |

About half of the median is the etcd transaction. The target is 20 ms; on a busy machine, the worst
pause with 4 GiB dirty has reached 37 ms. The storage nodes are paused in that run, to keep the data
dirty. `volume migrate --to` then takes 0.3 to 1.0 s.

With a working set of 512 MiB and a 256 MiB cache device, the source hits 86 to 88% of its reads. The
destination hits 81 to 84% in its first second, which is 95 to 97% of that. After a forced attach
(`--forced-attach`) it hits 50%.

## Faults on several machines

The latest run used 13 virtual machines with a 2 ms round trip, and eight volumes with `--volume-size-mib 256`:

| Quantity | Result |
|---|---|
| Faults in 310 s | 37 of machines and networks, and 32 of processes |
| Attaches, detaches and migrations | 171 |
| Acknowledged writes and discards; reads | 1.40 million; 2.61 million |
| Violations; unexpected exits | 0; 0 |
| Longest stall | 6.2 s, across two successive faults |
| A storage disk at 50 IOPS for 4 s, while another storage node was rebuilt or restarted | Writes stalled for up to 4.3 s |
| Healthy storage shards suspended as slow although every host reached them | 0 |
| Fragments sealed with no fault on either host or between them | 5 of 66 |

[The journal](../decisions/fault-checks.md) has all runs, and what they could not check.
