# A salvage zeroed the blocks of a lost leaf, although their stripes survived

**Found by** reading.

**Cause.** The salvage used the stripes' summaries only if the whole tree was lost. A volume with a lost leaf is not refused, so its salvage is a clone, which never used them.

**Fix.** At the first failed lookup, the salvage reads all leaves. It replaces the lost ones by the summaries of the checkpoint's stripes, without the pages that the bitmaps show as dead. A clone's salvage
opens its parent that way at the first unreadable block, and again when the attached source has written a checkpoint.

The blocks stay listed, and the copy has `has_outdated_blocks`. Only the leaf records a discard, so a block can show the version that a snapshot or the parent has. With a lost bitmap page it can show any earlier one.

**Tests.** `RemainingStateHasTheBlocksOfALostLeaf` was an expected failure. `CopyHasTheBlocksOfALostLeafAndListsThem` covers the clone, `LostLeafYieldsNoDeadPage*` and `DiscardedBlockOfALostLeafIsUnverified` the list.

**Cost.** With a lost leaf, a salvage reads all leaves and all summaries once more. With any unreadable block, it loads the map once more.

**Limits.** These blocks are still zeroed and listed: those of a leaf with several pages of which some survive (`RemainingStateHasTheBlocksOfAPartlyLostLeaf`, an expected failure), and, if another layer has lost its root or a commit, those of an intact ancestor's lost leaf.
