# A reinstalled host exited when the restore ended

Found by an independent tester (a model), whose part was "restore". The script is
`replaced_host_exits_after_restore.py`. It logged that another process had taken over its name, and exited
with 2.

## Cause

The restore brought back the dead process's incarnation.

## Fix

[The host registers again](reinstalled-hosts-serve-stale.md).

## Test

`RestoreFaultTest.NodesThatRegisteredWithTheEmptyEtcdRegisterAgain` failed before the fix.
