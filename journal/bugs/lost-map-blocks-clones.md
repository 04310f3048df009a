# A lost map blocked new clones, and the salvage of existing ones zeroed their inherited blocks

**Found by** reading.

## A snapshot could not be cloned

**Cause.** A clone needs a reference in its parent's root, and a volume whose map is lost commits nothing.

**Fix.** If the snapshot is readable without the lost part, the parent's record holds the reference. A lease holder commits it before any other change of the catalog, since the map may return.

**Rejected.** A clone without a reference, like an export. After the map's return, the snapshot's deletion would free the clone's blocks.

**Tests.** `SnapshotBeforeTheLostRecordCanBeAttachedAndCloned` and `CloneOfALostMapKeepsItsSnapshotAfterTheMapReturns` failed before.

**Limit.** A snapshot after the lost commit, or of a lost checkpoint, has unknown contents. It is neither attached nor cloned, since no read may return other data.

## Inherited blocks were zeroed

**Cause.** The salvage searched only the stripes of the source itself.

**Fix.** It searches each ancestor whose map or root is lost, copies what it finds, and lists it as unverified. The lost catalog had the generations that the snapshot sees, and any further one could show
the parent's later writes to another tenant. So a clone's record now stores them. A clone of an earlier release uses the remaining catalog, or else the first generation, which every snapshot sees.

**The first fix left the copy unreadable.** An independent tester (a model) showed it with `salvaged_clone_is_unreadable`. Only the listed blocks were copied, so the verified ones stayed with a snapshot that no
host can open. With a damaged ancestor, the copy now gets every block. `CopyOfACloneHasTheBlocksThatItsParentWroteAfterALostCommit` failed before. No release had it.

**Tests.** `CopyOfACloneHasItsSnapshotOfALostCheckpointAndNoLaterWrite` and `CloneOfALostCheckpointIsSalvagedAndFlattened` failed before. `SnapshotOfALostCheckpointShowsNoLaterWrite` covers the earlier clones.
