# Smaller faults of backups and transfers

Independent testers (models), whose parts were backups, transfers and keys, and other systems' bug reports, listed these
as unproven leads. Each test below fails on 4020294.

## Fix

| Lead | Fix | Test |
|---|---|---|
| A leftover `incomplete/` object of a complete backup stopped collection unseen | The collector ignores it | `LeftoverEntryOfACompleteBackupDoesNotStopCollection` |
| Any writer could hide a backup with an empty `cancelled/` object | The marker is authenticated | `ForgedOrDamagedBookkeepingHidesAndBlocksNothing` |
| A damaged `deletions/` record failed every backup | It is ignored, since no new backup reuses its ids | The same |
| A damaged manifest could not be deleted | `backup delete` accepts its listed key | `DamagedManifestIsDeletedByItsListedName` |
| A resumed restore trusted its cursor after `--accept-rollback-risk` | That option resets the cursor | `AcceptedRollbackRiskRestartsARestore` |

These were fixed by reading, and no test showed them on 4020294:

- A second creation of one snapshot could delete the manifest that the first had confirmed. It now removes only one that it wrote.
- `image create` accepted a half-restored volume, and an import could take a staging volume's name.
- A qcow2 path that is not UTF-8 could not be imported.
