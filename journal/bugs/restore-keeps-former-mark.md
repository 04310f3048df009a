# A restore kept the high-water mark of a host's former device

Found by an independent tester (a model). It was a lead from
reading the code, which the simulator confirmed.

## Cause

The node's record came from a journal, but the mark from the older replica. The mark never rose again, and at
the next start the new device looked rolled back.

## Fix

A merged registration also sets the shard's mark.

## Test

`RestoreFaultTest.RegistrationFromAJournalReplacesTheMarkOfTheFormerDevice` failed before the fix.
