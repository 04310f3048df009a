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

**Cost.** One more object for each backup, and one more listing for each listing of the manifests. A new backup that the program of
4020294 deletes is listed as damaged until it is deleted again.

## Backups of release 4020294

The rejection above was inconsistent: the same cost was already accepted for new backups. Each `backup create` now confirms every complete backup of its
repository that has no `incomplete/` object, by the creation's own protocol. `CreationConfirmsTheBackupsOfAnEarlierRelease` failed before. It costs three more listings.

That missed a manifest that is removed before. I argued that unreferenced data is no evidence, since a creation that is deleted and killed leaves the same. A second reader (a model)
refuted that: such a deletion leaves a marker, and a false report is a cost that this file already accepts. The last section has that fix.

A tester of the fixes showed the accepted cost with `previous_deletion_looks_like_damage.py`: once a repository has a new backup, any backup that the program of 4020294 deletes is listed as
damaged until it is deleted again. That leaves the same objects as a lost manifest of an unchanged snapshot, so the upgrade steps replace those programs together.

No fix can tell the two apart: that program deletes the manifest and the backup's own data, and a fault can remove the same objects. Taking missing indexes, or a missing witness in
`data/`, as proof of a deletion would hide that loss. The message now names both causes and the command that ends it, and no longer says that the repository is damaged.

## Orphaned indexes

An index of 4020294 is recognizable, since its id hashes only its contents. `verify` reports one that no backup references, and the collection keeps it with its packs. A deletion's marker now lists the
deleted manifest's indexes, which explains those. A resumed creation of 4020294 leaves an empty marker, so that its former indexes are collected.

**Rejected.** Reporting every unreferenced index: late requests and cancelled creations leave some. A check before the deletion instead of in the collection: it would read a running creation's packs.

**Tests.** `EarlierReleaseTest` replaces the expected failure, whose backup had the ids of this release.

**Cost.** The deletion of an incomplete backup reads its objects once. `verify` lists `data/`, and reports an index that a cancelled or resumed creation of 4020294 has left, until it is removed.

**Limits.** A backup whose indexes all belong to another one too leaves no evidence, and no data of its own. A deletion whose indexes are unknown frees every orphan: one of a damaged backup, of an incomplete
one of 4020294, from a full repository, or by the program of 4020294.

## Shared indexes

**Found by** an independent tester (a model) of these fixes: `deletion_frees_shared_index_of_lost_manifest.py`. The recovered backup was damaged after the deletion of another one.

**Cause.** An unchanged region's index belongs to both manifests, so the deleted one's marker explained it.

**Fix.** While a group has an orphan, its collection also keeps the indexes of 4020294 that a marker names, and that marker. The first collection without an orphan frees them.
`DeletionKeepsTheIndexesThatARemovedManifestShares` failed before.

**Cost.** Until then, a deleted backup of 4020294 frees no space, and each creation in the group runs a collection.

**Open.** `verify` reports no orphan while the group has a damaged backup (`RemovedManifestIsReportedBesideADamagedBackup`, an expected failure). Nothing says which indexes that backup had,
so the report would advise the removal of indexes that it needs. No deletion of an intact backup frees data meanwhile.

The same tester showed the accepted false report with `verify_reports_leftover_of_resumed_old_backup.py`: 4020294 resumes a creation with another parent, and leaves the first attempt's index. A removed
manifest leaves the same objects, so nothing can tell them apart, and without the report a deletion loses data. The message names both causes. `IndexOfItsResumedCreationIsNoProblem` is an expected failure.

## Deletions whose indexes are unknown

**Cause.** An empty marker explained every unreferenced index, so five kinds of deletion freed the data of a removed manifest: of a damaged backup, of an incomplete one of 4020294, after its
resumption, after an interrupted deletion by that release, and from a full repository. This replaces the last sentence of the limits above.

**Fix.** A marker explains only the indexes that it names, so data stays when in doubt. A deletion from a full repository uses the marker that it has in memory. Markers are never empty now, since
38b6b234 reads an empty one the old way. `EveryDeletionKeepsTheDataOfARemovedManifest` covers the five cases, and each failed before.

**Rejected.** Attributing an index to the deleted snapshot by its packs' ids, which hash the snapshot. A later backup shares those packs, so it is sound only for an incomplete backup, and an index does
not name its region, so it costs a hash for each pack and region.

**Wrong guess.** Only damage makes a manifest's indexes unknown. One failed read did too, which `InterruptedOrConcurrentDeletionsLeaveNoOrphan` showed, so that read is repeated once.

**Cost.** Such a deletion leaves its own indexes of 4020294 as orphans. `verify` names them, and the operator removes them. Backups of later releases are unaffected.

**Changed tests.** `ResumedOrDeletedCreationLeavesNoOrphan` required the deletion that loses the data. Its successor, `IndexesOfItsResumedOrDeletedCreationStayUntilTheyAreRemoved`, requires that exactly
those indexes are named and that their removal frees everything. `ItsDeletionOfAConfirmedBackup*` imitated the program of 4020294 by removing only the manifest. It now removes the data too, as that program
does, and has the same assertions.
