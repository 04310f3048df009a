# A restore with storage nodes of commit 200f777 lost the writes of a discarded branch

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`restore_during_upgrade_loses_writes.py`.

## Cause

The restore relied on an unproven placement map, and waited for old nodes only if it refused every volume. Those nodes ignore the map's new
fields: they served outdated replicas, and erased the groups that the map did not give them.

## Fix

A restore whose map has an unproven group waits until every reporting storage node is upgraded.

## Test

`OldKeeperTest.RestoreLeavesNoUnprovenMapToThem`. The script required the restore to succeed. Its port upgrades the storage nodes after
the error, and repeats the restore.

## Costs

Such a restore also waits for nodes of commit bdb7162, whose reports look the same.
