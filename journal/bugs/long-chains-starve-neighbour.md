# Long descriptor chains took the shard's CPU without any limit

Found by an independent tester (a model), whose part was "clients". The script is
`long_chains_starve_neighbour.py`. Get-id requests with 1,024 descriptors left a neighbour a third of its paid
rate.

## Cause

The rates apply in the volume, which these requests never reach, and they ignore a chain's length.

## Fix

Each export has a rate for the work that no paid I/O covers: requests that do not reach the volume, and chains
with more descriptors than sectors. A queue that exceeds it stops fetching until it is paid off.

## Test

`VhostUserIsolationTest.RequestsThatReachNoVolumeAreRateLimited`.

## Costs and alternatives

A volume gets at most about 57,000 flushes a second. Guests send none, because the disk is write-through.
