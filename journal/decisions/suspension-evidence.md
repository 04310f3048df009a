# What it takes to suspend a storage node

## Problem

Healthy storage nodes lost their replicas after a pause of some process. There were two causes.

- A shard with a floor divisor above 2 was suspended at the first poll with a high operation time.
  A pause inflates that time for a few commit rounds. In the simulator, on an oversubscribed backend,
  pauses of 50 and 150 ms did it.
- One host's report sufficed, and a host measured a write's delay across its own pause. When it
  resumed, its timer ran before it had read the responses. On real processes, a pause of 8 s
  suspended 4 of 5 nodes.

## Options

| Option | Result |
|---|---|
| Always require two hosts | Rejected without a run: a node that only one host cannot reach would block that host's destage indefinitely |
| Require every report to persist | Rejected without a run: it delays the eviction of a dead node, which a dirty budget of 1.5 s barely covers |
| A second observer, or persistence (chosen) | A failed poll, the shard's own operation time or another host confirms a report at once, so dead nodes and slow devices are evicted as early as before. One host alone needs 0.5 s more. The divisor rule must hold at every poll for `eviction_delay` |
| The host subtracts its timer's lateness (chosen too) | With only the previous row, `HostPauseTest` still fails: a device that is merely slower than the others confirms the false report |

With both, `PauseTest` suspends no other node for pauses of 50 ms to 3 s, and `HostPauseTest` none
up to 10 s. On real processes, 25 pauses of 150 ms on an oversubscribed backend suspended none.

## Wrong guesses

- That a paused manager needs a change too. It already needs two failed polls, and its pauses of
  50 ms to 10 s suspended nothing.
- That a node paused for 600 ms stays in service. On a saturated backend its writes are then a second
  old and it has failed a poll, which are two observers. It is suspended, alone.

## After a partition

Fault runs on separate machines still logged 61 to 113 suspensions as slow. Those of the run with 61 were of three kinds:

| When | Cause |
|---|---|
| Within 3 s after a partition healed | Reports that TCP had held back arrived together, and each host's connections recovered at different times |
| While some hosts could not reach some storage nodes | Intended: those hosts cannot destage otherwise |
| Without a partition, two or three times for one node | A disk that was really capped, and was readmitted after a second |

TCP doubles its retransmission timeout, so a connection can stay stalled for as long again as the partition lasted.

| Option | Result |
|---|---|
| Require reports to persist longer | Rejected without a run: no fixed time covers a partition of 10 s, and it delays real evictions |
| The manager compares the reported delay with the time of the first report | Rejected without a run: a write that begins after the partition has a short delay on a stalled connection |
| The host tests its own connectivity (chosen) | While a write is late it fetches the map and pings another shard. After a failure of either it withholds reports for as long as the outage lasted, plus 1 s. `PartitionTest` had false suspensions in 5 of 18 cases, and now has none |

Two later runs on separate machines had 4 and 0 such suspensions after a partition ([fault-checks.md](fault-checks.md)).

## A slow node that stalled writes although it was suspended

One disk at 50 IOPS stalled four volumes for up to 4.2 s. The logs show that another node had been emptied 8 s before.
If its rebuild was unfinished, I13 kept the slow node in the groups that both shared. The simulator then shows the same
pattern, including a second suspension 1.1 s after the first. That this happened on the machines is inferred.

| Step, in the simulator with devices of 32 MB/s | Longest stall |
|---|---|
| Before | 6.7 s; it varies with the seed |
| Blocked groups restart their copy from the other replica and go first, and get no second joining replica | 4.0 s |
| Wait before falling back to the suspended source | 4.0 s. A wrong guess; removed |
| Those copies are not paced. The pacer had charged large transfers at the price that they had caused, and then idled for 2 s | 2.6 s |

Unpaced copies have a cost. After two nodes were paused for 6 s on a saturated backend, `MoveUnderLoadTest` missed its
write rate for 3 of 8 seeds, and for none with paced ones. They are therefore unpaced only while one node blocks groups,
with which all 8 pass. `SlowStorageTest` then exceeds 3.5 s for 1 of 8 seeds (4.7 s, cause not found), against 6 of 8 before.

What remains is a second to suspend the node and the copy at the devices' speed.

Without a rebuild, the node was readmitted after 1 s, because an idle device passes the 50 ms test, and each readmission
stalled writes for about 0.55 s. It now stays suspended while its queue is long, and its own status suspends it again at the
first poll. The later stalls fell to 4 ms. A manager that missed a short readmission also used to end the next
suspension early.
