# An outdated saved cache hid the current one

Found by an independent tester (a model). The script is
`outdated_saved_cache_hides_current.py`. After a migration back and a planned restart, the hit ratio was 0.

## Cause

A volume that arrives by a migration leaves its earlier entry, and the next start examined only the first
entry.

## Fix

It examines all of them.

## Test

`SavedCacheTest.OutdatedBlocksOfAVolumeDoNotHideItsCurrentOnes` failed before the fix.
