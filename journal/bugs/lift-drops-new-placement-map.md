# A lift discarded the placement map of newer volumes

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`lift_drops_new_placement_map.py`. They then read zeroes.

## Cause

[The merge](../decisions/lift-by-merging.md) took the former map if the ids differed, which happens if the backup predates the first map. It
assumed that no device could have served the other one, but new storage nodes can.

## Fix

Nothing is lifted while an object exists on that map.

## Test

`HistoryMergerTest.MapThatWasCreatedAfterTheRefusalStaysWhileItHasAVolume`.
The test fails with the fix disabled.
