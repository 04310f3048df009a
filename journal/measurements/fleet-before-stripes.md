# Fleet measurements before stripes

These runs used three replicas of chunks, and each figure is from one run. The
[manual](../../docs/reference/scaling.md) has the current figures. The first four sections are of
real processes (`bench/fleet.py`): 2,400 hosts, 300 storage nodes and 70,000 attached volumes. The
others are simulated (`bench/simulate-fleet`).

## Commands

```sh
ninja -C build/release twinblk fleet_client nbd_history
bench/fleet.py plan --rack-machines IP... --storage-machines IP... --manager-machines IP... \
  --etcd-machines IP... --storage-nodes-per-rack 10 --reserved-rack-count 3
# Copy the directory `fleet` to every machine. It includes the authority's key. Then, on each:
bench/fleet.py --machine IP start --data-root /dev/shm/fleet
bench/fleet.py --machine IP run create --start-time T --output IP.gz --clients 512
bench/fleet.py --machine IP run SCENARIO --start-time T --output IP.gz --iops 0.1 --busy-iops 20
bench/fleet.py report *.gz                 # anywhere, with the files of all machines
bench/fleet.py --machine IP run verify --start-time T --output IP.gz
bench/fleet.py --machine IP check moved    # then merge the directories, and `check-moved moved`
```

`T` is one Unix time for all machines, a few seconds ahead. `run --help` lists the scenarios.
`tests/faults/test_fleet_scenarios.py` runs each of them on three racks of two hosts.

## What was scaled down

| | Run | Design |
|---|---|---|
| Hosts | 60 virtual machines of 8 cores, each a rack of 40 processes with one shard | A machine each |
| Storage nodes | 30 such machines with 10 processes; 9,000 groups, chunks of 32 KiB | A machine each, 4 MiB |
| Control | 6 managers and 3 etcd members, on their own machines of 4 or 8 cores | |
| Devices | tmpfs, for etcd too; caches of 128 MiB. Dirty budgets were nearly empty | NVMe, 2 TB |
| Traffic | 20,400 requests of 4 KiB a second, half of them writes: 673 **busy** volumes at 20, the rest at 0.1. Each uses 256 KiB | 60,000 on each host |
| Network | Tunnels that use the machines' cores. The round trip is about 3 ms; one machine retransmitted 4.6% of its segments. Processors differ by up to 2 times | 25 Gbit/s |

TLS was on. The machines' OpenSSL configuration prefers P-384 for key exchange, which makes a
handshake cost about 4 ms on each side, three quarters of it for that curve. This dominates every
figure that involves new connections.

## Results

The histories of all 70,000 volumes passed the check: 4.3 million writes and 4.0 million reads over
all rows below except scale-out and the clones, and a final read of every block. A **window** is a
busy volume's replies in one second, relative to its offered rate.

| Scenario and options | Result | Target |
|---|---|---|
| `steady` | Write p50 5 to 6 ms, p99 43 to 102 ms; worst window 90% | |
| | 40 etcd commits a second for 10,200 writes. Hosts sealed 25 fragments a second, for network delays | None for each I/O |
| | **Missed:** managers use 27% of a core (at most 33%), etcd 15% (at most 39%) | 25% |
| | At most: host 54 MiB and 693 sockets, storage node 308 MiB and 4,425, manager 817 MiB and 8,050, etcd 465 MiB | Bounded |
| | `status` 0.8 s. **Missed:** `volume list --json` 8.3 s | 2 s |
| `rack-loss --fail host-rack1 --silent --clients 400` | Its 1,200 volumes are writable elsewhere 3.0 s after the failure | 5 s |
| | **Missed:** 9 of 658 other busy volumes had a window below 90%, and 82 volumes a request of 1 to 5.9 s. Write p99 rose from about 90 to 690 ms | 90%, 5 s, 2 times |
| `rack-loss --clients 400`, with the rack partitioned for 13 s while its guests run | Writable elsewhere after 3.3 s, with no stale read. The return leaves the write rate unchanged, and p99 reaches 136 ms. 7 windows were below 90% | No second storm |
| `attach`: 3,000 volumes and API clients | **Missed:** writable and read after 3.4 s (p99 2.6 s). The API calls took 28 s, and 555 failed to reconnect | 3 s |
| The same, under a minute after all managers restarted, with 5 of them | **Missed:** 14.5 s, without errors | 3 s |
| `attach --clients 600 --fail manager2`, leaving 4 | **Missed:** 9.4 s, without errors. 98 calls were repeated | 3 s |
| `migrate`: 3,000 volumes and API clients | **Missed:** all move within 1.4 s of the switchover, but the pause p99 is 893 ms. The preparing calls took 26 s, and 332 failed to reconnect | 3 s, 100 ms plus two round trips |
| `migrate --clients 600 --fail etcd-leader`, 4 managers | **Missed:** prepared in 4.0 s across the election, without errors. Pause p99 4.4 s | 3 s, 100 ms plus two round trips |
| `boot --clients 600`: 3,000 clones read a 4 MiB image, 4 managers | Finished after 6.7 s, of which attaching took 5.1 s. **Missed:** 13 of 673 windows below 90% | 90% |
| `steady --fail storage7 --silent` | The write rate is unchanged and the longest request takes 1.1 s. Three replicas again within 21 s, of which 15 s are `replacement_delay` | No write stall |
| `steady --fail storage-rack5 --silent` | Likewise: 1.0 s and 25 s. In both runs 10 windows were below 90% | No write stall |
| `steady --fail host storage manager etcd --restart-seconds 6` | **Missed:** the first volume serves 20 s after the start, half after 47 s and the last after 77 s | 60 s |
| Scale-out: `steady --iops 100000`, one host and one storage node on each machine, 8 volumes each | **Missed:** 10,200 writes and as many reads a second on each of 4 hosts, 4,900 on each of 64, in the last 5 of 25 s. Both were still rising. The cause is not known | Within 10% |

Not measured here: re-mirroring rates with full dirty budgets, a flapping rack, the reclaiming of a
returned rack's space, the spread of storage repair, storage loss at peak load, and boots against a
backend limit.

## Next bottlenecks

| Limit | Consequence |
|---|---|
| The fleet needs 1.3 million TLS handshakes. These runs had them on the threads that serve requests; they now have their own | They slow a fleet restart, and a restarted manager for about a minute. Its `status` is slow meanwhile, and calls a host down that stays silent for three tries |
| A copy that trails by 25 ms for a second is replaced | On a lossy network, fragments are sealed all the time |

## The simulation's model

These are assumptions, not measurements.

| Part | Model |
|---|---|
| etcd | One queue: 50 µs for a read, 100 µs for a transaction, 15 µs for each key, 10 µs for each KiB. A commit takes 2 ms more. An election loses every request for 1.5 s |
| Three managers | 5 µs for each event and 60 µs for each etcd call. `--measure-cpu` adds the code's real CPU time, here on a busy 32-core virtual machine |
| Links | 25 Gbit/s each way, 20 to 100 µs one way. Small messages pass bulk data |
| Cache device | 3 GB/s in one queue, plus 15 to 100 µs |
| Storage device | 100,000 operations of 16 KiB a second, plus 15 to 100 µs |
| Hosts and storage nodes | One shard each. Their computation takes no time |

| Scaled down | How |
|---|---|
| Traffic | A volume makes one request in 20 s or fewer. Up to 200 **observed** volumes run at a paid rate of 100 IOPS; the rate and latency figures are theirs |
| Payloads | A large write has 16 identifying bytes and then zeroes, which the devices do not store. The product still copies and checksums all of it |
| Sizes | Caches of 1 or 4 GiB |

## Simulated figures

| Run | Size | Result | Target |
|---|---|---|---|
| `steady` | Full, 73,000 volumes | Busiest manager 18% busy, etcd 1%. etcd receives one key for each host every 10 s | Below 25% |
| | | `status` 0.5 s, `volume list` 1.4 s, without gRPC | 2 s |
| | | At most 411 connections on a host, 2,939 on a storage node and 4,601 on a manager | Bounded |
| | | 3,000 attaches in 0.77 s | 3 s |
| `steady-twice` | Twice the fleet, 6 managers | **Missed:** busiest manager 59% busy, `status` 3.0 s. etcd is 0.5% busy. The cause is not known | 25%, 2 s |
| `restart` | 120 hosts, 3,500 volumes, and managers that take 800 µs for each event | All serve 4.9 s after power returns. The full-size run has no result yet | 60 s |
| `migrate` | 2,400 hosts, 7,000 volumes | 3,000 migrations in 0.42 s, pause p99 84 ms | 3 s, 100 ms plus two round trips |
| | A manager loses power | 1.9 s, pause p99 0.9 s, 4.8 etcd keys each instead of 3.2 | 3 s |
| | An etcd election | 2.8 s, pause p99 2.3 s, 4.2 keys each | 3 s |
| `attach` | 2,400 hosts, 7,000 volumes | 3,000 attaches in 1.8 s when a manager loses power, and 2.5 s with an etcd election; 3.1 keys each instead of 3 | 3 s |
| `rack-loss` | 1,200 hosts in racks of 20, 35,000 volumes | Writable 1.02 s after a forced attach, and 0.2 s after a mirror's death. With 2,400 hosts: 1.02 s and 0.37 s | 5 s |
| | | 253 partners send. Their devices are 88% busy meanwhile, 66% with what they send | 70% |
| | | Their other volumes get 96% of the paid rate, and 1.8 times the write p99 in the worst 100 ms | 90%, 2 times |
| `rack-flap` | 400 hosts, 4,000 volumes; 40 hosts cut off three times | No record is copied after a return, later cuts change half as many epochs as the first, no stale read, and the logs end empty | No second storm |
| `storage-loss` | 60 storage nodes of 1,000 IOPS, 63 to 80% busy | No write above 0.4 ms, and 98% of the paid rate. Every survivor receives replicas | No stall |
| `boot` | 300 VMs read 4 MiB from 60 nodes of 1,000 IOPS | Private volumes: 1.09 times the backend's limit. Running volumes keep 97% | 1.25 times, 90% |
| | | **Missed** from one image: 2.6 times. Running volumes keep 99% | |
| `storage-restart` | 21.5 million chunk records, without block tables or data | 1.8 to 2.8 GB of memory, before the table cache fills. Restart and comparison of every chunk take 45 s, nearly all of it measured CPU time of three nodes on one thread | 8 GB, 60 s |

The `rack-loss` run of this size ended for lack of memory before its history check. The check passed
with 480 hosts and 4 GB, and `fleet_test` repeats it.

## Extrapolated: 40 TB with one copy

That run of `rack-loss` stops the backend, so that nothing is destaged, and gives each failing host 1 GB of owned
and mirrored dirty data in records of 256 KiB: a thousandth of the design's 1 TB. Links and devices
run at a tenth of their rates, with ten times their latencies. A transfer therefore takes a hundredth
of its real time, while timeouts are unchanged. All data had two copies after 3.6 s, and the busiest
partner sent for 1.2 s. That gives **122 s** for a full rack; the target is 180 s. Racks of 40 have
twice the data and twice the partners. The survivors' own logs were nearly empty.
