# A planned restart of an owner copied the backlog

Found by an independent tester (a model). The script is `rolling_restart_copies_backlog.py`.

## Cause

The owner announced its stop only to the copies of the open fragment. A host with only a sealed fragment
could take the lease, and re-mirrored at once.

## Fix

A host that takes a lease looks for the planned stop in the previous holder's node record, which comes with
the response.

## Test

`RemirrorTest.HostOfSealedFragmentCopiesNothingDuringPlannedRestartOfOwner`.
