# A restore ignores keepers that joined during an outage of the others

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`returning_keepers_hide_added_ones.py`. It dropped a volume that only they had confirmed.

## Cause

A registration changes the set of keepers without a quorum of the previous set.

## Fix

The keepers that count are stored in etcd, and change by joint consensus. The added nodes therefore confirm nothing until a
write quorum of the old ones has synced the change, or the operator has removed or abandoned them.

A change begins only once the new set has a quorum with replicas, because it cannot be reverted: after a rollback to the joint
record, the old set alone would otherwise confirm commands beside a branch that had completed the change. The first record is
written with the first placement map. Before that a set may have one member, whose failure would stop every change.

## Test

`AddedKeeperTest` and `RandomRestoreTest.BranchesOfTheHistoryUndoNoConfirmedCommand`. The script required the creation to
succeed. Its port accepts the timeout, and still requires a confirmed volume to remain.

## Costs

While a write quorum of the keepers is down, adding or draining nodes no longer makes commands succeed again. A change
takes two writes to etcd.

The first version broke the recovery in which an operator undrains spare nodes before removing the lost ones: `node undrain` timed out, and
`test_removal_of_lost_nodes_lets_restarted_last_replica_serve` failed. That node's own replica now confirms the command. A restore waits for the node, and
takes the undrain from its replica even on a discarded branch, unless the source may have a command for that node too.
