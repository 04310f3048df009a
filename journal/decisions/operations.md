# Drains, planned stops and a full backend

## Who moves a draining host's mirrors

`node drain` only removed a host from the partner lists, so open fragments stayed on it for ever.

| Option | Assessment |
|---|---|
| The manager tells each owner to move | It needs a new request, and a drain would stop with the command or the manager |
| The draining host refuses renewals | No new code on owners, but it looks like a failure: with no other partner the volume stops, and the dirty data has one reachable copy |
| Owners read the flag, which they already receive each second | Chosen. The command only observes, so interrupting, repeating and undoing it need no code |

An owner first searches for a replacement beside its normal supervision, and stops its writer only if
it found one. Partner lists are up to a second old, so "no volume names the host" was not stable. The
manager therefore refuses a transition that adds a draining host to a volume, in the transaction that
compares the node's record. In 600 random seeds with 633 drains it refused 118 such requests.

## Restarts

A restart of a mirror copied its whole backlog, as did a restart of an owner that took over 1.5 s: 512
of 512 KiB in the simulated test with destage blocked. A flag in the last lease renewals now defers
that by 15 s, and the same test copies nothing. The stop takes 375 ms longer, during which the host
serves. Moving the open fragment before the exit was not built: a closed connection is noticed at
once, so the guest waits for one etcd commit either way.

The first random run failed seed 97, with a refused volume. The fault injector had rolled back a mirror
during those 375 ms, while health was still `ok`, which is two failures at once. It now waits.

The new `copied_bytes` counter found a bug. After a restart of 5 s, a storage node copied 2.2 MB of its
3.9 MB. The planner readmitted and rebalanced in one pass over the groups, so the node looked nearly
empty to the first ones and was given whole groups. With two passes it copies less than a quarter.

With real processes on a shared, loaded disk, a 48 MiB volume at 2,000 IOPS and all twelve nodes
restarted in turn (`tests/faults/test_maintenance.py`): no error, no byte re-mirrored, 0.1 to 1.6 MB
copied by each storage node, and a longest stall of 420 ms.

## Discards while the backend is full

Three queues stood between a discard and the space that it frees.

| Queue | Options | Choice |
|---|---|---|
| The backend write that waits for space | Abandon it by a timeout, or let it fail | It fails with `kNoSpace` after 1.5 s, which also carries the cause to `volume show`. Its blocks stay dirty and later batches have higher versions, so a late part is harmless |
| Older records in the log | Plan one round over the whole log, or write only the zeroes early | The zeroes. A round may already write a block's latest committed contents early, and the trim stays a prefix |
| Writes that wait for the dirty budget | Admit them all beyond the budget; reorder freely; split the discard | Split. The waiting writes can exceed a small budget many times, and I11 relies on call order where requests overlap |

## One full storage node

It used to stop every volume, which is worse than its death would be. It is now evicted if its peers
are below 90%. Without that condition, equal nodes that fill together would each lose a replica for a
few more chunks. Eviction alone would empty the node and let rebalancing fill it again, so moves now
estimate their target's fill from the average group size: up to 85% to balance, 90% to relieve a node
above 95%, and 95% to replace a replica. The last limit keeps a drain from filling its target.

## Readmitting a slow shard

A suspended shard got no writes, so its speed was unknown and each readmission was a trial that
stalled destage for over a second. A shard whose last write was slow now commits an empty journal
entry at each status poll, and stays suspended above 50 ms for each operation. The limit for
suspension, 2 ms, would be wrong here: a single synced write costs more than one of a batch.

## Scrubbing the write log

Dirty data normally lives for under a second, but for as long as the backend is full or down. Each
host now reads the records that it listed 30 s earlier, using at most 5% of its device's time. A failed
read already marked a record as damaged and made the holder rewrite it, so the scrub needs no repair
logic, and a log that destages normally costs no read.

## Hearing of an eviction sooner

A write that waited for a silent shard reported it, and asked for the new map, on a 250 ms timer. The
simulated test whose dirty budget holds 1.5 s of writes stalled in 7 of 200 pairs of seed and fault.
With a 50 ms timer during the write's second second, and reports as rare as before, it stalls in 2 of
400. Also shortening the managers' pause after a slow poll gave 2 of 400 too, and was dropped.
