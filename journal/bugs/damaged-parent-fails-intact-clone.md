# Damage in a parent's map failed more than its own blocks

An independent tester (a model) found these in its part `record`, and another the last one when it tried to break the fix.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `returned_index_page_fails_clone_reads` | Reads kept failing after the page had returned | A reader loaded its map again only for a newer root | A read that fails on an incomplete map reloads it, at most every 5 s |
| `lost_leaf_breaks_salvaged_copy` | The copy could not be flattened, exported or backed up | A query of written ranges failed on a leaf that the copy's zeroes hide | A snapshot lists the blocks of a lost leaf as allocated, so only their reads fail |
| `lost_parent_root_blocks_clone_salvage` | The salvage of an intact clone failed | An ancestor without a root failed every query with another error than a lost block's | All its blocks count as allocated and lost |
| `lost_parent_checkpoint_breaks_salvaged_copy` | As for a lost leaf | That fix missed an ancestor whose map cannot be loaded | The same |

**Test.** `DamagedMapTest.SnapshotReaderUsesAnIndexPageThatReturns` and `SnapshotReaderListsALostLeafAsAllocated`;
`CloneSalvageTest.CloneOfADestroyedRootIsSalvagedAndFlattened` and `LostMetadataSalvageTest.CloneOfALostCheckpointIsSalvagedAndFlattened`.

**Not fixed.** The salvage of such a clone zeroes and lists all inherited blocks. It does not search the stripes of the ancestor,
whose summaries do not say which of them the snapshot saw.
