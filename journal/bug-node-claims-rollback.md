# Any node can claim a rollback of etcd

Known from an earlier review by a model. One host with an invented position stops commands and failover until
a restore.

## Cause

Managers cannot verify a position that etcd lacks.

## Status

Open. Three designs were considered and none was built.

Two witnesses: one host can be the only running witness of a lost lease change, and ignoring it serves stale
data. Refusing only that node has the same flaw.

A key in etcd: it is lost with etcd, which is when it is needed.

Positions that managers sign: existing journals have no signature, and certificates expire and authorities are
replaced while a node is down. A true witness would then be ignored, which risks data to prevent an outage.

## Test

`RestoreTest.OneHostWithAnInventedRevisionDoesNotStopCommands` is an expected failure. It also shows that a
restore ends the outage and refuses no volume.
