# A backup without data could be listed as complete

**Found by.** Its author (a model), by reading.

**Cause.** An operator deleted an incomplete backup between its creation's last check and the manifest. The creation wrote the manifest, and ended before the check that would have removed it.

**Fix.** Deleting an incomplete backup leaves a `cancelled/` object. A manifest does not count beside one, and a creation removes it only after that check.
A confirmation object for every backup would also work, but doubles the objects of each listing.

**Test.** `CreationThatEndsSoonAfterItsDeletionListsNoBackupWithoutData` tries every request, and failed without the fix.
