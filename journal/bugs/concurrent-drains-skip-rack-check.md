# Concurrent drains all passed the check of the remaining racks

Found by an independent tester (a model), whose part was "operator". The script is
`concurrent_drains_skip_rack_check.py`. Three drains through three managers left two racks.

## Cause

Each manager checked the other nodes in its cache, but its transaction compared only the drained node's
record.

## Fix

Every change of a node's flags compares and writes one key, so the loser checks again.

## Test

`ManagerTest.ConcurrentDrainsThroughTwoManagersLeaveThreeRacks`.
