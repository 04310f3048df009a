# Reinstalled hosts passed for the lost copies of a log

Found by an independent tester (a model), whose part was "restore". The script is
`reinstalled_hosts_serve_stale.py`. Both hosts of a log and etcd were reinstalled. After the restore the
volume was served without an acknowledged write.

## Cause

The empty etcd gave the empty devices generation 1, like the originals. The restore dropped those
registrations, and the hosts went on using them.

## Fix

A report names the incarnation that is registered. If it belongs to a discarded history, the restore tells the
shard, and waits until the shard has stopped its services. The shard registers again afterwards, as at a
start. This also covers a rolled-back etcd, and nodes that an unproven backup does not list.

## Test

`RestoreFaultTest.EmptyDevicesThatRegisteredWithTheEmptyEtcdAreNotTheLostCopies` failed before the fix.

## Costs and alternatives

Such a restore takes about 3 s longer. Registering again only after the restore would have left a window with
the false generation. Letting every host register again whose record names another process would have revived
superseded ones (I25).
