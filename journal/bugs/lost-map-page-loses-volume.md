# One lost page of the map lost the whole volume, and its salvage never ended

An independent tester (a model) found it in its part `leads`. The script is `lost_commit_record_loses_whole_volume`.
All reads failed, the volume acknowledged writes that it could never destage, and `volume salvage` timed out. The
earlier script `salvage_rejected_after_abandon` showed the same timeout.

**Cause.** The map loaded as a whole or not at all. A salvage is a clone, whose snapshot needs a commit to that map.

**Fix.**

- A lost index page stands in the tree as one unreadable leaf, so only its blocks fail. Checkpoints keep it and its map
  stripes, and the lease is renewed if it returns.
- After the loss of a checkpoint, record or summary, nothing says which blocks are stale, so the volume is refused.
- The manager then salvages by copying: it reads what the map still locates, through the lower layers, and puts the
  log's records on top. The copy has `has_outdated_blocks`.
- Readers of a snapshot that precedes the loss keep working. A lost record may hold flattened blocks, which would
  read as zeroes once the parent is gone, so the root records which layers it had at its checkpoint.

**Rejected.** Repairing the source's root would have reused the clone. But the catalog changes of a lost record include
references, so a repaired catalog could free a clone's blocks, and a drive that returns could no longer help.

**Test.** `LostMetadataSalvageTest.LostRecordRefusesTheVolumeAndItsCopyHasTheCheckpointAndTheLog`, and `DamagedMapTest`.

**Cost.** Each salvage loads the source's map first. A manager may read the hosts' logs.

**Not fixed.** The snapshots of such a volume accept no new clone. An export of an exact one runs without a reference, which no holder
could commit. If the map then returns and the snapshot is deleted, the export's reads fail.
