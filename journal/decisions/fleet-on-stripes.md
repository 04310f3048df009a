# The fleet on stripes

After the change to stripes, `fleet_test` showed two regressions. All figures are simulated, with one seed.

## A restart with overloaded managers

48 hosts, 1,400 volumes, and managers that take 2.5 ms for each event.

| Step | All serve after | Refused takeovers |
|---|---|---|
| Before | 177 s | 9,281 |
| Together: a mirror defers its takeover for 30 s while the restarted owner answers its ping, and the lease's capability is passed to the back thread | 80 s | 998 |
| Together: 60 s instead, no read after an acquisition's timeout, and no table poll right after a linearizable read | 65 s | 292 |

Skipping that poll was taken back: `FullStripeClusterTest` failed in that build, and the poll brings the free space. Without it, all serve after 68 s.

A restarted owner renews nothing until it has its lease again, so each of its mirrors asked for a takeover every 4 s. Each refusal
cost a manager two calls, a ping and two etcd reads, and delayed the owners further. Sharing one refusal among a holder's volumes was
rejected on paper: a mirror has only about two of them. The deferral has a cost. If an owner registers and then loses the managers,
its dirty data is destaged up to 60 s later; it keeps both copies meanwhile.

After the second step, each volume still cost 3.2 reads of its record, 3.3 lease updates, 2.9 table reads, 4.5 pings and 5.9 syncs of
metadata replicas. One call for all of a shard's volumes is the next step; it was not built.

## Re-mirroring

The extrapolated time for a rack rose to 379 s. The first guess was that destage competes with the copies for the senders' devices.
It was the meter: it counted every byte that a partner sent, and since a failover needs the roots, the scenario
no longer cuts off the backend. So it timed destage to a deliberately slow backend.

| Bytes that the meter counts | Busiest partner sends for | Senders' devices busy | Extrapolated |
|---|---|---|---|
| All | 1.04 s | 27% | 379 s |
| Those sent to hosts | 0.16 s | 77% | 60 s |

The copying code is the same in both rows, and so is the time until all data has two copies: 2.2 s. This is no gain in speed.

## The simulator's memory

Each host's log stamps seven segments with one pattern, and the simulated device copied every such block. Sharing a block with its
equal predecessor cut the set-up of 64 hosts from 8.4 GB to 0.56 GB. Every node still has its own group table,
so 5,000 hosts and 7,200 drives do not fit in one process.
