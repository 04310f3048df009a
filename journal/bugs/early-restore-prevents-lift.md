# A restore while a new volume existed made a refusal permanent

Found by an independent tester (a model), whose part was "review of the restore fixes". The script is
`early_restore_prevents_lift.py`. After that volume was deleted, the next restore lifted nothing.

## Cause

The generation stayed unproven only if every volume was refused, and the nodes then dropped their evidence.

## Fix

It stays unproven while any refused volume remains, and returning keepers [keep their
replicas](newest-replica-lost-before-lift.md).

## Test

`UnprovenRestoreTest.EvidenceOutlastsARestoreWhileACreatedVolumeExists` failed before the fix.
