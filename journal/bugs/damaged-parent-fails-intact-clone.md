# Damage in a parent's map failed more than its own blocks

An independent tester (a model) found these in its part `record`.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `returned_index_page_fails_clone_reads` | Reads kept failing after the page had returned | A reader loaded its map again only for a newer root | A read that fails on an incomplete map reloads it, at most every 5 s |
| `lost_leaf_breaks_salvaged_copy` | The copy could not be flattened, exported or backed up | A query of written ranges failed on a leaf that the copy's zeroes hide | A snapshot lists the blocks of a lost leaf as allocated, so only their reads fail |
| `lost_parent_root_blocks_clone_salvage` | The salvage of an intact clone failed | An ancestor without a root failed every query with another error than a lost block's | All its blocks count as allocated and lost |

**Test.** `DamagedMapTest.SnapshotReaderUsesAnIndexPageThatReturns` and `SnapshotReaderListsALostLeafAsAllocated`;
`CloneSalvageTest.CloneOfADestroyedRootIsSalvagedAndFlattened`.
