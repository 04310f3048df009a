# During an upgrade, commands are confirmed without a replica

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`old_keepers_confirm_without_sync.py`. A restore undid the last `volume create`, as in the previous release.

## Cause

A keeper of 200f777 cannot say what it has synced, and counts as durable so that commands work during an upgrade.

## Status

Open; no fix was tried. Waiting for its next poll would narrow the second, but prove no sync.

## Test

`OldKeeperTest.CommandIsNotConfirmedBeforeTheyHaveFetchedIt` is an expected failure.
