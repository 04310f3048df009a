# A misaligned discard hung on a full backend

Found by an independent tester (a model). The script is
`misaligned_discard_hangs_on_full_backend.py`. A discard at sector 63 got no reply, so the later ones that
would have freed space were never sent.

## Cause

Its partial edge blocks are data records, which waited for the dirty budget.

## Fix

They pass waiting writes that they do not overlap, within the reserve for discards.

## Test

`FullBackendTest.MisalignedDiscardPassesHeldWrites` failed before the fix.
