# A holder's write with a huge epoch fenced every later holder

Found by an independent tester (a model), whose part was "environment". The script is `former_holder_epoch_fences_successors.py`.
After one write with epoch 2^31, the next holder fenced itself in a loop and never destaged.

## Cause

A capability bounded the object but not the epoch, and a chunk fences by the highest epoch that it has stored.

## Fix

`check_access` refuses a lease epoch above the capability's version, for backend writes and for a copy's
fences, trims and repairs. The error is `kPermissionDenied`, which a holder whose new capability is late
retries; `kFenced` would end its lease.

## Test

`AccessControlTest.HolderCannotUseTheEpochOfALaterLease`.

## Costs and alternatives

One more hash lookup for each request. Fragment epochs and trim sequences advance within a lease, so a capability
cannot bound them: a compromised holder can still damage its own volume's log.
