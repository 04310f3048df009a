# A host of the previous release refused a volume with an observed end

Found by an independent tester (a model), who tried to break [the fix for a loss during the wait for storage](loss-during-backend-wait-refuses.md).
The script is `old_host_ignores_observed_end.py`. No data was lost.

## Cause

The old host ignored the stored end, and kept the lease from the upgraded copy that could have sealed the fragment.

## Fix

As [with dropped records](old-host-refuses-dropped-tail.md), it gets no lease until the fragment is sealed, or until an
operator has accepted the rollback risk, which that release knows.

## Test and cost

`LeaseTransitionsTest.EarlierReleaseGetsNoLeaseWhileOpenFragmentNeedsItsObservedEnd`. If both copies are on old hosts and
the upgraded holder is lost during its wait, the volume must be attached to another upgraded host.
