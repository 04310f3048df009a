# Freeing a deleted volume waited for a scan of all volumes

**Found by.** An independent tester (a model) whose part was "sizes". Script:
`deletion_waits_for_volume_scan`.

**Symptom.** With 14,000 volumes, the space of a deleted one was released after 40 s instead of 10 s.

**Cause.** A shard asks about 1,024 ids at a time, with a pause that bounds the managers' load.

**Fix.** Each response also lists the latest 1,024 deletions that the manager has watched. The scan
remains for older ones, and for a manager that has just started.

**Tests.** `FullStorageTest.DeletionDoesNotWaitForScanOfAllVolumes` and
`ControlServiceTest.RecentDeletionIsReportedWithoutBeingRequested`.

**A mistake in the first version.** It erased the listed volumes at once. A tester (a model) noticed that the
node does not journal that list, so a restore could bring back an erased volume. The shard now asks about
them first. `DataRetentionTest.UnconfirmedRecentDeletionErasesNothing` shows it.
