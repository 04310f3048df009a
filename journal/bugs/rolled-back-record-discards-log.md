# A host applied a record from a rolled-back etcd

Found by an independent tester (a model), whose part was "restore". The script is
`rolled_back_record_discards_log.py`. The nodes could not connect to the manager, which could connect to them.
A `volume detach` pushed a record without the open fragment, the host discarded that fragment, and
acknowledged writes reverted.

## Cause

`AdoptVolumeRequest` had no position, and the host accepted any higher revision.

## Fix

The request has the manager's position. The host uses the record only if that is in its own term and not
behind it, and otherwise reads the record with a request whose position the manager checks. A manager could
also commit between appending its term and seeing that term in its watch, with the old term in its position.
It now waits.

## Test

`RestoreFaultTest.HostIgnoresARecordThatIsPushedFromARolledBackEtcd` failed before the fix. The script's first
`volume create` now detects the rollback, so a port of it pauses the storage nodes.

## Costs and alternatives

A host that reaches no manager ignores pushes after a new term has begun. Always reading the record would have
been simpler, but would have cost each attach a read, and such a host would never learn of a detach.
