# During an upgrade, a refusal becomes permanent

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`old_keepers_prevent_lift.py`. Every node was back, but no restore lifted the refusal.

## Cause

A keeper of 200f777 drops its former replica when it rewrites its journal.

## Fix

A restore that would leave a refusal open waits while a node of that release reports a journal of the cluster, and names it. The operator
starts the absent nodes or upgrades the old ones. A proven restore needs no upgrade. Copying the old nodes' evidence into etcd
would have needed a second way to lift.

## Test

`OldKeeperTest.RestoreRefusesNoVolumeWhileTheyWouldDiscardTheEvidence`. The script required the refusing restore to succeed; its port
follows the message first.
