# Any host could fill all storage under volume id 0

Found by an independent tester (a model), whose part was "environment". The script is `volume_zero_needs_no_capability.py`.
A host without a volume stored 93 of 120 writes, which no command listed or freed.

## Cause

`AccessRequest` used the id 0 to mean that a request names no object, so a request that named 0 was exempt.
The append path had a check of its own, and the other methods had none.

## Fix

`needs_capability` follows from the request's type. No manager issues a capability for id 0.

## Test

`AccessControlTest.VolumeIdZeroNeedsACapabilityThatNoManagerIssues` sends every method to hosts and storage nodes.

## Costs and alternatives

None. Rejecting the id in each handler would have left the next new method open.
