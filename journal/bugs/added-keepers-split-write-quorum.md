# The write quorums before and after added keepers are disjoint

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`added_keepers_split_write_quorum.py`. After a rollback, a restore dropped a confirmed volume.

## Cause

The same as for [keepers that a restore ignores](returning-keepers-hide-added-ones.md).

## Fix

The same joint consensus. `first` now times out, and `second` is confirmed and remains.

## Test

`AddedKeeperTest.EarlierKeepersConfirmNothingThatARestoreUndoes` failed before the fix.
