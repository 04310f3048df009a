# Any node can claim a rollback of etcd

Known from an earlier review by a model. One host with an invented position stops commands and failover until
a restore.

## Cause

Managers cannot verify a position that etcd lacks.

## Fix

Managers sign each position that they send, and nodes journal the signature. One node with a proof declares a rollback.
One without is refused alone, and `status` says so; a second one within 5 s declares it.

The first attempt had rejected each half by itself. Two witnesses alone ignore the only running witness of a lost lease
change. Signatures alone ignore journals from an earlier release or a replaced authority. Together they miss only a sole
witness with such a journal, and a refused witness is no worse than one that is down. A secret in etcd would be lost with
etcd, and the storage nodes replicate every key.

## Test

`RollbackClaimTest`. `OneHostWithAnInventedRevisionDoesNotStopCommands` failed before the fix.

## Costs and limits

A manager signs once for each revision that it reports, and a position grows by a certificate and a signature. Two nodes
together can still invent a rollback.
