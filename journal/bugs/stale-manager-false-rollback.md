# A manager without etcd caused false rollbacks

Found by an independent tester (a model), whose part was "restore". The script is
`stale_manager_false_rollback.py`. Within 5 s of a later restore, commands failed with "etcd was emptied or
rolled back".

## Cause

The manager kept announcing the restore that its watch had last seen. A node stored that id, which then
contradicted the current generation.

## Fix

A manager confirms a restore with a linearizable read before a node joins it. A node ignores the announcement
if its own restore id changed during the call.

## Test

`RestoreFaultTest.ManagerThatLostEtcdDuringARestoreCausesNoLaterRollback` failed before the fix.
