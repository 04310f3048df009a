# One unreadable metadata sector disabled a shard

**Found by.** An independent tester (a model) whose part was "disk". Script:
`unreadable_metadata_sector`.

**Symptom.** EIO in a block table, a record page, the journal or one superblock failed the shard at every
start.

**Cause.** Only wrong bytes took the repair paths, and nothing rewrote the sector.

**Fix.** `read_metadata` substitutes zeroes for an unreadable block, which then fails its checksum and is
repaired like corruption. That erases chunks and markers, so a block counts as unreadable only after four
failures with a successful read of a superblock after each. A device that fails every read fails as
before and loses nothing. An unreadable superblock never leads to formatting.

**Tests.** `UnreadableSectorTest`, for each structure and for devices that temporarily fail every read.
