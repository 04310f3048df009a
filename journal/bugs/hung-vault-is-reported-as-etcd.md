# A timeout blamed etcd for a hung Vault

**Found by** an independent tester (a model) of the operator's tools, with `hung_vault_is_reported_as_etcd.py`.

A timeout names the command's pending step, whose default is etcd. The commands that read the master key did not set it, and neither did `snapshot create` while it waited
for the metadata replicas or the hosts. They do now.

`EncryptionTest.TimeoutNamesAHungKeySource` failed before, and the script passes. The two `CommandTimeoutTest.SnapshotNames*` fail with the snapshot's messages reverted. There is no cost.
