# During an upgrade, a refusal becomes permanent

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`old_keepers_prevent_lift.py`. Every node was back, but no restore lifted the refusal.

## Cause

A keeper of 200f777 drops its former replica when it rewrites its journal.

## Status

Open; no fix was tried, since the old release erases the evidence.

## Test

`OldKeeperTest.RefusalIsLiftedAfterTheyHaveRewrittenTheirJournals` is an expected failure.
