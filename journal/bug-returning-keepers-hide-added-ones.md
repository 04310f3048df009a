# A restore ignores keepers that joined during an outage of the others

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`returning_keepers_hide_added_ones.py`. It dropped a volume that only they had confirmed.

## Cause

A registration changes the set of keepers without a quorum of the previous set.

## Status

Open; no fix was tried. A change would need a quorum of both sets, or an operator's statement that the old nodes are lost.

## Test

`AddedKeeperTest.RestoreWaitsForThem` is an expected failure.
