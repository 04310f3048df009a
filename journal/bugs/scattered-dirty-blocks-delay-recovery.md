# Recovery read one block table for each dirty chunk

Found by an independent tester (a model). The script is `scattered_dirty_blocks_delay_recovery.py`. After a
crash of both hosts, 40,000 dirty chunks delayed the first write by 10 s. No release had this bug.

## Cause

The check for a [joint rollback](joint-log-rollback.md) used the query for block status, once for each
region. That reads a block table from the device, although the version is in memory.

## Fix

`BackendVolume::find_latest_commit` asks only for versions, of up to 8,192 chunks at once.

The script's `--silent` variant still waits, now on purpose and with a `problem` that says so: silent storage
nodes may hold the only evidence of a rollback.

## Test

`LatestCommitTest.QueryReadsNoDevice`. A first test, on a whole simulated cluster, passed without the fix too,
probably because its block tables stayed in memory.
