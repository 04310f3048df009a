# Sealing fragments at a planned stop

## Problem

A restarted process cannot end an open fragment alone, because its disk may have been rolled back
(I9). A planned stop left its fragments open until the other host reacted: 1.5 s for an owner's stop,
and one renewal for a mirror's. One crash in that window refused the volume until the crashed host
returned, against P1, even without dirty data. Seed 545272 reached the same state without a stop: a
migration opened a fragment on a process that a 2 s old probe had seen, and that had been replaced.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| A clean-shutdown marker on the device | An old image of the disk has one too |
| The final high-water mark in etcd; a successor that reaches it counts as the same process | One write for each shard, but the mark covers the device, not the volume. A corrupt last record would then end the log early and silently, where a seal makes it a missing record |
| Destage everything first | The stop would take as long as the backlog, and wait for the backend |
| Seal each fragment in etcd (chosen) | One commit for each volume that the host owns or mirrors. A mirror's stop cost that commit before too, after its exit |

## The procedure

1. The host announces the stop in its renewals. An owner treats a stopping mirror as a failing one,
   so the ordinary failover moves it, but without a stall: the old writer commits until the seal.
2. The host waits until no open fragment of another owner names it. If that owner is dead, the
   ordinary takeover seals it. The local guests are still served.
3. It ends their service and seals its own fragments. The request is sent even if no fragment is
   open, since an earlier one that timed out could otherwise open one after the exit.

A seal does not change `last_fragment_epoch`, so the read cache stays warm, and the notice still
defers re-mirroring.

## The wrong guess

The first version only kept stopping hosts out of probes. 3,000 seeds passed, 190 of whose faults
emptied a host during the planned restart of another. A directed test still failed: a migration used a
probe from before the stop, and opened a fragment on the process after its exit. A longer wait cannot
close that, because a commit can be late by any amount. So the stop is recorded in the node's record,
which every lease transaction compares, and the host reads its fragments linearizably afterwards.

The manager drops such copies and commits the rest of the request. An error would have cost a
migration its handover, and so a fence and the wait for the old lease.

## Rollback of both copies

An acknowledged write is on two devices and in the memory of their processes. If both processes die
and both devices return to an earlier state, everything that remains equals a power loss at that
earlier time, after which the volume must serve. So neither detection nor refusal is possible without
a third witness before each acknowledgement, and a snapshot of the whole cluster would roll that back
too. The seal does remove the case after a planned stop.
