# Shorter commands

On 960 hosts, 3,000 attaches took 16 s with idle managers. An attach made ten reads of etcd, each a Raft
commit and a linearizable read behind the running ones, and three transactions.

## Method

`bench/storms.py` runs real processes with three managers and three etcd members. This kernel has no
`netem`, and a TCP proxy would hide the handshakes, so every packet passes a TUN device that returns it
later with its addresses exchanged. All runs shared a machine whose load was twice its 32 CPUs, so only
round trips, Raft entries and CPU time mean much. Each figure is one run.

## Round trips of one command

With 20 ms, 18 hosts and open connections; the median of five. They include `BindCommand`.

| Command | 98acf307 | One barrier for each call | Also the granted lease and batches |
|---|---|---|---|
| Create | 43 | 30 | 22 |
| Attach | 73 | 38 | 29 |
| Forced attach | 85 | 42 | 33 |
| The same from a stopped rack | 80 | 36 | 28 |
| Prepare a migration | 65 | 26 | 23 |
| Commit it, with the move | 77 | 34 | 31 |
| Create a clone | 108 | 64 | 49 |

A first command on each host also opens connections: an attach then took 103, and 45 with one barrier.

What remains of an attach, by the code: two calls of the client (2), three barriers, for the binding, the
call and the group table (8), two transactions (5), the calls between manager and host (4), the fences and
the probe (4), and the metadata replicas for the fragment and the command (5).

## Storms

2,995 commands from 600 clients on 48 hosts with 6 ms, for each command:

| | Attach, before | After | Forced, before | After |
|---|---|---|---|---|
| The manager's thread, ms | 4.6 | 2.1 | 6.5 | 2.4 |
| etcd, ms | 6.4 | 2.5 | 7.7 | 2.1 |
| Hosts and storage nodes, ms | 28 | 17 | 40 | 20 |
| Raft entries | 2.0 | 1.0 | 2.0 | 0.6 |
| The last one, s | 29 | 16 | 34 | 13 |

**The target of 3 s is not shown.** These runs needed 85 s of CPU time, and their single proxy 9 s; with
four proxies and 128 hosts, 2,995 creations took 3.3 s, their attaches 6.6 s and forced attaches 8.5 s, which
has no baseline. Three managers' threads need 2.1 s for 3,000 attaches. Their profile is flat: a quarter is
the kernel, and an eighth gRPC. Rounds of the metadata replicas and barriers run at a fixed rate, so the
share of one command falls as the storm gets faster: it was 3.4 ms at 85 attaches a second.

With 300 commands from 150 clients, one barrier alone raised the Raft entries of an attach from 4.3 to 5.6,
because barriers overlap, and halved the storm's duration. The granted lease and the batches then lowered
them to 2.4, and the thread's time from 7.1 to 3.9 ms. The batches, the asynchronous audit lines and the
limit of commands were not measured one by one.

In the simulator (`attach migrate --hosts 240 --storage-nodes 45 --volumes 3000 --round-trip-us 6000`), which
has no gRPC, binding or TLS and starts all commands at once:

| | Before | After |
|---|---|---|
| 3,000 attaches, median and last, s | 0.88, 1.09 | 0.56, 1.13 |
| 3,000 migrations, likewise | 1.53, 1.76 | 1.15, 1.40 |
| Their pause, median and p99, ms | 269, 463 | 159, **245** (target 124) |
| A restart of the fleet with overloaded managers, s | 70 | 59 |

The last attach gains nothing there, because 256 commands for each manager make four waves. That is the
price of the limit, where the managers have time to spare.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How reads share a barrier | A scope that lasts until the command first suspends. It needs no change of the 90 reads, and none of them can miss the command's own write or a host's | One barrier for the whole attempt: reads after a call to a host must see its transaction |
| A watch that lags | Direct reads after 50 ms | Always waiting: a stalled watch must not stop a failover |
| Overlap | Four barriers, a quarter of the last one's duration apart | Starting whenever a slot is free: a burst fills all at once, and they stay together |
| A late or repeated grant | A nonce from the call that replaces the ping | Trusting the record: a shard that has forgotten the volume would start a second session of that epoch, and repeat stripe ids |
| Keys | The host still fetches them, beside its recovery | Sending them: it would put the manager's read of the root before the recovery |
| A host's reservations | One batch for each host and manager, built again after another manager's commit. A forced attach writes the key without comparing it | Quotas in 16 keys, which need a second path for large volumes. Nested transactions of etcd would confine a conflict to its request; they are the next step if batches often conflict |
| The command's position on the drives | The latest revision, as before | Only the attachment's, during the recovery: it saves three round trips, but the drives would not show a rollback of the fragment |

## Not done

A clone's creation still makes three transactions and a commit of its parent's root, with a barrier for each
read between them. A migration's pause still includes a barrier for the group table.

## On an idle machine

One run of `bench/storms.py --volumes 3000 --round-trip-ms 6 --racks 8 --hosts-per-rack 16 --phases forced` at 2e971eb0 created the volumes in 3.0 s, attached them in 5.1 s and force-attached them in 5.4 s, without an error.
An attach took 43 ms of CPU time: 20 on hosts, 12 on storage nodes, 5 on managers and 5 in etcd and the proxy. That is 4 s of the 32 cores, so this machine cannot show 3 s. The managers' three threads needed 1.8 s each.
