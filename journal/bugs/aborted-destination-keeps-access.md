# An aborted migration's destination kept access to the volume

Found by an independent tester (a model), whose part was "environment". The script is `aborted_destination_keeps_access.py`.
After `migrate --abort`, the destination's certificate read a later write and overwrote it on all three replicas.
The documents already admitted a relative: a former holder regained access when a server restarted, and kept it
for a detached volume.

## Cause

A destination got a capability with the source's lease epoch, and an abort does not change that epoch. A server
learned of a later lease only from its holder, and only in memory.

## Fix

A capability belongs to one lease, and only its holder gets one. A destination opens the backend while its
request for the lease is in flight, so the manager holds that request until the move commits.

A storage shard loads every object's version from a manager before it serves, and the changes every 5 s.
`AccessVersionIndex` orders them by the revision at which the lease changed. Volume records also change with
every trim, which would have made each poll as large as the fleet. A host that fences its own copy raises the
version there too; it presents no capability to itself, so its predecessor could still read that log.

## Test

`AccessControlTest.DestinationOfAnAbortedMigrationHasNoAccess`, `FormerHolderOfADetachedVolumeLosesAccessAcrossRestarts`
and `FormerHolderCannotReadTheLogOfTheHostThatFencedIt`. All three failed before the fix.

## Costs and alternatives

One request of each storage shard every 5 s, and by calculation about 1 MB at its start with 70,000 volumes.

Raising the lease epoch on an abort would have fenced the running guest. Asking a manager at each first
presentation would close the last 5 s, but G24 forbids that dependency.

The first version watched the record from its own revision. A manager refuses a watch from before its start, so
the handover took 100 ms more after a restore. `RestoreTest.MigrationThatWasPreparedAfterTheBackupCanBeCommitted`
showed it.
