# Metadata above 64 MiB could not be restored

Found by an independent tester (a model), whose part was "sizes". The script is
`clones_make_restore_impossible.py`. With 60,000 clones of a large image, the restore waited for a replica
until its timeout.

## Cause

A keeper sent its replica as one frame, which exceeded the limit, and dropped the error.

## Fix

It sends [pages](replica-sync-livelock.md), and logs a failure.

## Test

`RestoreFaultTest.MetadataAboveTheSizeOfAFrameIsRestoredTwice` failed before the fix.

## Costs and alternatives

Removing the stripe exponents from the clones' records would only have moved the limit.
