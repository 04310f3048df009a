# A backup stayed on a relay host without storage nodes

Found by an independent tester (a model), whose part was backups, transfers and keys. The script is
`backup_sticks_to_host_without_storage.py`. A repeated command chose the same host, and waited for its whole timeout.

## Cause

The client waited while the host answered pings, and the manager preferred the host of the existing export.

## Fix

The client gives up on a host that completes no request for 15 s, or keeps failing, and names it to the manager as one
to avoid. The time doubles, so a volume with a low rate finishes too.

## Test

`test_backup_leaves_a_host_that_has_lost_the_storage_nodes`. It fails on 4020294.
