# A restore undid the commands of the last second

Known from an earlier review by a model. docs/guide/backup.md listed it as a limit: a confirmed `image create`,
`volume create` or deletion was lost with etcd.

## Cause

The replicas on the storage nodes polled once a second.

## Fix

Before a command returns, the manager makes the keepers fetch and sync its revision, and waits for a majority.
A restore needs a majority too, so it finds the command. Concurrent commands share one round. Failover does
not wait; the hosts' journals cover it.

## Test

`RestoreFaultTest.CommandsThatWereConfirmedDirectlyBeforeTheLossSurvive` failed before the fix.

## Costs and alternatives

A command takes two more round trips and a file sync.

The first version gave up on keepers that answered but needed more than 0.7 s, and an independent tester (a
model) saw one confirmed deletion undone, which 16 more runs did not repeat. A command now waits for such keepers
(`CommandWaitsForKeepersThatAnswerButLag`).

The second still succeeded when half of the keepers were silent, because operators need `attach --force` during an outage
of the storage nodes. That command needs no keeper: its host's journal keeps it, and the host now syncs that before it
answers. The other commands wait, and time out with a message that they are in effect but not safe.

The position that came with that record was not enough: it preceded the manager's watch, and so also fitted a rolled-back
etcd that had reached the same revision. Without a quorum, the manager therefore sends the record again with the revision of a linearizable read.
Waiting for the watch instead blocked a detach while it lagged. If the keepers follow a rolled-back etcd first, the restore
still takes an update from the host; a changed lease refuses the volume.

A majority would have stopped commands with one rack of a small cluster. [All quorums must
intersect](disjoint-write-quorums.md), and all keepers outside one rack suffice if a restore's majority must span two racks.

`CommandThatNoHostKnowsIsConfirmedOnlyByTheReplicas` replaces the expected failure.
`RackWithMostKeepersNeitherStopsCommandsNorProvesARestore` covers the loss of a rack. The exception for hosts
was [removed later](joint-metadata-rollback.md).
