# A refusal stayed if the absent keepers had stopped first

Found by an independent tester (a model), whose part was "review of the restore fixes". The script is
`newest_replica_lost_before_lift.py`. Every node was back with its state, but no restore lifted the refusal.

## Cause

[The first fix](refusal-is-permanent.md) kept each journal's report but not its replica, and the keeper
that had stayed had the newest one.

## Fix

The journal keeps the former replica too, and a manager can request it.

## Test

`RestoreTest.RefusalsAreLiftedIfTheKeeperThatStayedHadTheNewestReplica` failed before the fix.

## Costs and alternatives

A keeper stores two replicas until a restore finds no refused volume.
