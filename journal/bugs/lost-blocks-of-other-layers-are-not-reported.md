# Health, `volume check` and `volume salvage` missed inherited and reverted lost blocks

Independent testers (models) found it in their parts `fixes_of_space`, `ops` and `record`. The scripts are
`clone_with_lost_block_refuses_salvage` and `overwritten_lost_blocks_keep_health_critical`. With over 64 lost ranges, the
health also stayed `critical` after all were overwritten.

**Cause.** The volume's record listed only what its own destage had marked. `volume check` and the salvage's precondition
read only the volume's own root.

**Fix.** The map is the source of the list. If a root of the chain has ever marked a block, each new lease holder reads the
lost entries in the background and replaces the recorded ranges. A lease that only reverts waits for that. `volume check`
also reads the blocks that the parent and the legacy layer supply, and the salvage asks the ancestors' roots.
Before it rejects a volume as intact, it runs that check, which also finds a page that is corrupt on all its drives.

**Test.** `LostBlockReportTest`, and `LostMetadataSalvageTest.PageThatIsCorruptOnAllDrivesIsListedWithoutAnAbandonment`.
`OverwritesUnderAnotherLeaseEndTheReportOfManyRanges` fails if a new lease holder does not read the lost entries.

**Cost.** Each lease of such a volume reads its whole map once. The check of a clone reads its inherited blocks, and
the salvage of an intact volume reads all of it before it is rejected.

## Blocks that no lease holder reported

**Found by** reading. The health was `ok` if only a snapshot, an image, a clone without a lease or an unconverted chunk had the lost block.

**Fix.** A volume's record notes that it has had a lost block. The managers read the maps of the snapshots and images that descend from such a volume, and of their detached clones, and store the result in the
records. The conversion reports the blocks that it cannot read.

**Tests.** `CloneThatWasNeverAttachedIsReported`, `BlockThatOnlyASnapshotHas*` and `UnreadableBlockThatIsNotConvertedIsReported` failed before.

**Cost.** Each manager process reads the map of each such snapshot once. A volume whose loss preceded this fix, and is overwritten, is noted at its next lease.
