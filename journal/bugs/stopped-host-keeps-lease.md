# A stopped host kept the leases of its idle volumes

Found by an independent tester (a model), whose part was "operator". The script is
`stopped_host_keeps_lease.py`. `node drain` and `image create` waited for it for good.

## Cause

Only the holder released a lease, and no other host could take one without a fragment.

## Fix

A detached volume without fragments has no holder. The detach, or the holder's update that removes the last
fragment, releases the lease. `node remove --accept-rollback-risk` releases one that an earlier release left.

## Test

`LogLivenessTest.DetachReleasesLeaseOfStoppedHost`.
