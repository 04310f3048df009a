# What broke at fleet size

All figures are from `twinblk_simulate_fleet`, single runs on a busy machine, with the model of
[scaling.md](../../docs/reference/scaling.md). Each row is the change by itself, unless it says otherwise.

## Control plane

| Problem, and how it showed | Change | Before | After |
|---|---|---|---|
| One etcd call for each record; etcd 99% busy | Reads share a revision barrier and come from the cache; commits share transactions | 3,000 attaches: 2.36 s, 24,027 calls. Failover of 3,300 volumes: 3.6 s | 0.49 s, 555 calls; 1.0 s |
| Creations are serial on one counter | They share transactions | 7,000 in 9.0 s | 1.2 s |
| Each volume fetched the whole map, and the manager encoded it each time. Attaches failed because pings timed out | One fetch for each shard; a delta is encoded once | 7,000 attaches on 2,400 hosts: 13.6 s, with failures | 70,000 in 13.9 s, none failed |
| The replica planner ran four times a second without a change | Skipped while a digest of its input is equal | Manager 22% busy with 7,000 volumes | 18% with 73,000, together with a cheaper sync |
| All 300 storage nodes replicated the metadata | Nine do | Creating 70,000 volumes did not end in 2 minutes of real time | 9.6 s of virtual time |
| A storage node inserted 21 million keys in device order | Sorted by group and key first | 74 s | 45 s |

Four more were found by reading, and have no figure: a listing surveyed the fleet for each page; a
new host discarded every partner selection; each storage shard asked about all its volumes every
10 s; and every stalled host polled for the placement map 20 times a second.

A batched multi-key read in etcd was the alternative to the barrier. It was not built: it needs a new
store method and still costs etcd work for each key. Reads stay direct while fewer than four are in
progress, so a lagging watch does not delay a small cluster.

## Migrations

| Step | Pause p99 of 3,000 | All done, with a manager dying | With an etcd election |
|---|---|---|---|
| At first | 277 ms | 11.9 s, 36 keys each | 11.0 s, 25 keys each |
| Conflicts resolved from the cache, priorities, leaving a silent manager, keeping the handover, takeover backoff (together) | 281 ms | 2.0 s, 4.6 keys | 3.2 s, 3.9 keys |
| One `node-version` comparison for a batch, and three senders instead of four | 99 ms | | |

Bisecting a conflicting batch was a mistake as the first resort: with many conflicts it repeats each
innocent transaction five times. The wrong guess about the pause was that moves queued behind
preparations. Priorities changed nothing; etcd spent its time on the comparisons of node records.

## Restart

The first cure for a dead manager, a ping from each outstanding call, made the restart of the full
fleet worse: 19,200 calls sent 64,000 pings a second. The limit of eight calls for each host also
failed, because the timeout included the wait for a turn, so calls left just before their deadline.
Full runs take too long to iterate on, so the overload was reproduced with 120 hosts and a slow
manager (`--manager-event-us`).

| Manager time for each event | Shared ping, timeout from sending | Also a window that timeouts halve, and no second abandonment |
|---|---|---|
| 400 µs | 1.7 s | |
| 800 µs | | 4.9 s |
| 1,500 µs | Not in 240 s | 37 s |

At 2,500 µs the run did not end in 30 s of real time, so a collapse is still possible. 1,500 µs
corresponds to 75 µs at 2,400 hosts.

## Re-mirroring

| Background bytes in flight on a device | Other volumes' write p99 | Senders' devices busy |
|---|---|---|
| Unbounded (rates divided by 50, latencies not scaled) | 355 times | |
| 512 KiB, repairs only | 8 to 23 times | |
| 512 KiB, also destage reads of sealed fragments | 1.1 to 1.6 times | 66 to 75% |
| 768 KiB (chosen) | 1.4 to 1.8 times | 78 to 88% |

The surprise was destage: after a takeover every volume read a 4 MiB round at once.

## Cold boots

| Hedging of backend reads | Time relative to the backend's limit |
|---|---|
| At first | 2.72 |
| The silence limit grows with the latency of all shards | 2.17 |
| A ping tells a queue from silence | 2.20 |
| The ping, and a budget of 8 hedges for each host instead of 256 (chosen) | 1.16 |

A budget that is small for one host is 600,000 extra reads for a fleet, all at the start of a burst.
With devices five times faster and the old budget, the median boot took 1.1 times the limit but the
last one 6 times. The cause was not found; a price that outlives the burst is the guess.

## The simulator

Lease renewals dominate: a virtual second of the full fleet takes about 20 s, nearly all in cache
misses. Timer buckets, lists in place of deques, huge pages and the elision of zero blocks made it fit
in 10 to 17 GB. The rack scenario with 40 hosts and 40 GB exceeded 30 GB, so it runs at half size.
