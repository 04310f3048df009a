# One unreadable sector kept 255 intact blocks from being copied

**Found by.** An independent tester (a model) whose part was "disk". Script:
`unreadable_sector_blocks_rebuild`.

**Symptom.** After a rebuild from a source with one latent sector error, 256 blocks were bad on the new
replicas.

**Cause.** All blocks of a failed device read counted as bad, and each repair repeated the same read.

**Fix.** A failed read is repeated block by block. That alone would let 32 adjacent bad blocks fail the
device, so it now fails only if its superblock is unreadable too.

**Test.** `UnreadableSectorTest.DataSectorOfOnlySourceCostsOneBlock`.
