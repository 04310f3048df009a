# A restore undid the commands of the last second

Known from an earlier review by a model. docs/backup.md listed it as a limit: a confirmed `image create`,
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

A command takes two more round trips and a file sync. With half of the keepers silent it takes a second more
and succeeds without that majority, so a loss of etcd at that time can still undo it. Waiting without a limit
would stop `attach --force` and `node remove` during an outage of the storage nodes, when operators need them.

The first version also gave up on keepers that answered but needed more than 0.7 s, and an independent tester (a
model) saw one confirmed deletion undone, which 16 more runs did not repeat. A command now waits for such keepers
until they lag by 10 s, when `status` reports them (`CommandWaitsForKeepersThatAnswerButLag`).
