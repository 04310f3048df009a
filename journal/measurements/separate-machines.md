# Where the time goes on separate machines

Commit 38b6b234, default settings, every device on tmpfs, one run for each column or row.

The cluster had 39 virtual machines with 8 cores each (4 on the three of the control plane). Its
network was a tunnel that ran on those cores, with a round trip of at least 4 ms. `iperf3` sent 1.0
to 3.3 Gbit/s from a machine, 2.5 at the median. The hypervisor withheld about one core from the median
host and up to four from others. The runs therefore show the design under congestion and on slow
machines. They do not show its latency in a data center.

No completed check found a wrong answer: neither the reads of the first part, nor the histories of the
28,000 volumes of the second, with about a million writes.

## The main job on every host

Every host ran the `full-host` profile on three shards, with a 2 GiB cache and a 3 GiB working set,
against 12 storage machines with 8+3. The script that started them is not in this repository. Three
figures in a cell are the median host, the 90th percentile and the last host.

| | 6 hosts, 15% load | 24 hosts, 15% load | 6 hosts, full load |
|---|---|---|---|
| Paid IOPS of a host, served of offered | 9,000 of 9,000 | 9,000 of 9,000 | 19,500 to 29,300 of 60,000 |
| Limit: a 310 MB/s link carries each guest byte twice, and 0.375 of parity | 25,000 | 25,000 | 25,000 |
| Create, attach and fill, s (limit 25) | 31 / 36 / 36 | 55 / 66 / 68 | 36 / 51 / 51 |
| Read back, s (limit 10) | 15 / 19 / 19 | 20 / 23 / 25 | 15 / 19 / 19 |
| 4 KiB write, p50 in ms (limit 4) | 8 / 9 / 9 | 11 / 39 / 84 | Seconds |
| Its p99 | 96 / 135 / 135 | 99 / 308 / 1,619 | Seconds |
| Sent bytes; cache bytes, for a guest byte | 2.5; 4.3 | 3.0; 4.4 | 3.1; 3.5 |
| Busy share of a shard; of the back thread | 0.2; 0.25 | 0.2; 0.35 | 0.15 to 0.4; 0.73 |
| Cores of the host process, with polling | 3.0 | 2.9 | 2.8 |
| Use of a host's link | 38% | 46% | Full |
| Waits for the mirror; for backend reads; for the dirty budget | 71%; 27%; 0 | 71%; 28%; 0 | 45%; 30%; 18% |

The hosts mostly waited for the network. With 24 hosts, each storage machine received 200 MB/s, two
thirds of its link, and sent 140. Why the last hosts were last was not traced; the load generator
of the worst one also lacked CPU time.

**The system mistakes congestion for failure.**

- On full links, without any fault, the hosts sealed more than 600 fragments in about 25 s, for a late
  record, a copy that trailed by 25 ms, or a witness that seemed lost. Health was mostly `degraded`.
- The volume with 20,000 paid IOPS then got 16% of that, and those with 500 about 60%. On every host
  some volume got nothing for a second.
- At 15% load, 24 hosts sealed 191 fragments in the 17 s before any fault, and the manager suspended a
  drive as slow 26 times in 100 s.

**Faults at 15% load.** One storage machine was cut off for 65 s, and four hosts for the last 30 s of
those. The other hosts' median write rate did not change. Their longest write took 0.6 s on the median
host and 7 s on the worst. Once, 12 s after the network had healed, `status` was `critical`: it reported
lost stripes and advised overwriting or deleting them. Yet every storage node was up, no log named a
volume, and the 23 hosts that finished read everything back. The 24th did not finish, because the
script stopped its mirrors too early.

## 40% of the fleet

`bench/fleet.py` ran 960 hosts, 120 storage nodes, three managers and three etcd members, with 28,000
attached volumes and 8,000 requests a second in all. The times are until half, 90% and all of the
volumes were done. The limit is a few round trips, or 1 s where a lease must expire.

| Phase | Seconds | [Before stripes](fleet-before-stripes.md), with 70,000 volumes and 4 to 6 managers |
|---|---|---|
| Create 28,000 | 42 / 78 / 86 | |
| Attach them | 81 / 140 / 154 | |
| 3,000 forced attaches, until writable; two runs | 8.1 / 14.5 / 16.6; 8.9 / 14.3 / 16.3 | 3.4 to 14.5 |
| Prepare 3,000 migrations | 4.3 / 7.8 / 26 | 4.0 to 26 |
| Their first write after the switchover | 0.9 / 3.1 / over 15, for 152 volumes | A p99 of 0.9 |
| The 1,200 volumes of a lost rack, until writable | 6.9 / 10.0 / 11.9 | 3.0 |
| Create 3,000 clones | 10 / 15 / 17 | |
| Attach them and read 4 MiB | 7.8 / 13 / 27; 21 attaches failed | 6.7 |
| `status`; `volume list` | 0.7 to 1.8; 4.6 | 0.8; 8.3 |

- **Most volumes wait for the managers.** They completed about 180 attaches a second, whether plain
  ones from 256 clients or forced ones from 600, because each call waits for a chain of etcd reads. A
  manager's thread was then about 70% busy, against 23% without commands. etcd committed 90 to 160
  revisions a second.
- **The tail comes from slow machines, and recovery lengthens it.** During the migrations, the hosts on
  four machines that lacked CPU time missed their heartbeats. 7,109 fragments were sealed and 2,274 leases
  taken over. 3,138 volumes that were not migrating stalled for over a second, one for 35 s; 2,872 of
  them were on those machines.
- Without commands, a host used 4.5% of a core and 340 sockets, and a storage node 17% and 2,200.

This size already shows the limit, so the fleet was not grown further. Full dirty caches, snapshots and a
restart of the fleet were not measured.
