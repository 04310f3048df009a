# A node that resumed after `node abandon` kept no replica

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`abandon_ends_metadata_replica.py`. A later restore refused every volume.

## Cause

[The command](restore-undoes-confirmed-commands.md) set `is_absent`, and only a registration cleared it.

## Fix

The node's next request for the replica clears it too.

## Test

`RestoreFaultTest.AbandonedNodeThatResumesKeepsAReplicaAgain`.
The test fails with the fix disabled.
