# A salvage zeroed blocks whose stripes had survived

An independent tester (a model) found it by reading the decisions of the stripe backend. The scripts are
`destroyed_root_loses_intact_log` and `lost_commit_record_loses_whole_volume`. Without the root or the checkpoint, the copy
had none of their blocks. A lost commit record also hid the records between it and the checkpoint.

**Cause.** The salvage only followed pointers, although each data stripe ends in a summary of its blocks.

**Fix.** It lists the volume's stripes on all drives. The drives' own checksums replace the pointer's, and the last page is
decoded if its unit is gone.

| Lost | The search uses |
|---|---|
| The root | The newest checkpoint, the commit records after it, and the parent that the volume's record names |
| A commit record | The records before it, and the other stripes of its commit |
| The checkpoint | The summaries of the data stripes, in the order of their ids, and the records in their tails |

A revert to a snapshot that only the lost part named was skipped, so the copy showed reverted blocks. It now hides the
generations since the last missing record. A converted block whose commit is lost failed the whole salvage, because its
chunk was freed; it is now listed. That change has no test. A snapshot never read zeroes there: a freed chunk fails its reads.

**Test.** `DamagedMapTest.RemainingState*` and `StripesAloneYieldTheContentsAtAnyTime`;
`LostMetadataSalvageTest.CopyHasTheBlocksOfALostCheckpoint` and `CopyHasTheCodedStripesOfADestroyedRoot`.
`StripesAlone*` fails if the load without a root ignores the records that the search finds.

**Cost.** The search reads one whole unit of each stripe that it visits.

## The fix returned unlisted wrong blocks

An independent tester (a model) measured it with `lead_lost_checkpoint_salvage`: of 2,048 blocks, 484 had reverted data and 84
discarded data. Only `has_outdated_blocks` said so, while the earlier salvage had listed those blocks. No release had it.
Without the checkpoint or the root, the salvage now copies what it finds and also lists every block that is not from the log.
After a lost commit it lists the blocks that only the search finds. The tests are `DiscardedBlockOfALostCheckpointIsListed` and
`BlockOfACommitBeforeTheLostOneIsCopiedAndListed`. Both fail if the salvage ignores the unverified ranges.

It also read that a salvage could share the older cached state of a running `volume check`. Each now loads its own. That has no test.

The limits that this left are in [salvage-omits-blocks-of-a-lost-commit.md](salvage-omits-blocks-of-a-lost-commit.md) and
[lost-map-blocks-clones.md](lost-map-blocks-clones.md).
