# A backup whose manifest was removed looked deleted

The guide stated it as a limit. `backup verify` succeeded, and the next deletion in the group freed the backup's data, so that
recovering the manifest no longer helped. A second reader (a model) added that nothing reported a damaged roster.

**Cause.** The manifest was the only evidence of a complete backup.

**Fix.** A creation ends by writing a `confirmed/` object, which a deletion removes first. With it, a missing manifest is treated
exactly like a corrupt one: it is listed as damaged, fails `verify`, stops the group's collection, and is replaced by a repeated
creation. `verify` also authenticates the rosters and these objects.

**Rejected.** The roster as evidence: concurrent commands lose each other's updates of it, which would report deleted backups as lost.
Confirming the backups of earlier releases afterwards: their programs delete no `confirmed/` object.

**Tests.** `RemovedManifestIsDamageUntilItReturns`, `BackupWithoutItsManifestIsReplacedOrDeleted` and
`VerificationNamesEachChangedTruncatedOrExchangedObject`, which no longer skips the roster. All failed before.

**Limit.** The backups of earlier releases have no such object: `RemovedManifestOfAnEarlierReleaseIsDamage` is an expected failure.
`backup create --full` replaces one while its snapshot exists.

**Cost.** One more object for each backup, and one more listing for each listing of the manifests. A new backup that the program of
4020294 deletes is listed as damaged until it is deleted again.

## Backups of release 4020294

The rejection above was inconsistent: the same cost was already accepted for new backups. Each `backup create` now confirms every complete backup of its
repository that has no `incomplete/` object, by the creation's own protocol. `CreationConfirmsTheBackupsOfAnEarlierRelease` failed before. It costs three more listings.

The expected failure remains for a manifest that is removed before that. I argued that unreferenced data is no evidence, since a creation that is deleted and killed leaves the same. A second reader (a model)
refuted that: such a deletion leaves a marker, and a false report is a cost that this file already accepts. The fix that is left to try lets `verify` report, and the collection keep, indexes that
no manifest or marker explains. Only a backup without objects of its own would stay undetectable.

A tester of the fixes showed the accepted cost with `previous_deletion_looks_like_damage.py`: once a repository has a new backup, any backup that the program of 4020294 deletes is listed as
damaged until it is deleted again. That leaves the same objects as a lost manifest of an unchanged snapshot, so the upgrade steps replace those programs together.
