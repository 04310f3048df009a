# The map, commits and checkpoints of a stripe volume

A fragmented 500 GB volume has 122 million map entries. Writes must not read them, a new holder must serve
its first read within 2 s, and a volume that writes one block every few seconds must stay cheap. Figures
marked *calculated* were not built. The others come from `src/stripe_volume/tests`, on the fake store.

## A B+ tree instead of the radix tree

The design called for a radix tree with a leaf for each 2 MiB. A page is the least that a stripe stores, so
a volume with one block in each 2 MiB would pay a leaf for each block.

| Leaves | Raw bytes for a live byte at rest, blocks 32 MiB apart |
|---|---|
| One for each fixed range (calculated) | At least 2.75 |
| Split and joined by their size | 1.51 to 1.52 |

Entries vary from 4 to about 10 bytes, and snapshots will add several for a block, so leaves have to split
by size in any case. All leaf references stay in memory, 24 bytes for each 4 KiB leaf, so a cold read takes
two device reads. Neighbouring changed leaves are repacked together and divided evenly. Otherwise one
insertion into a full leaf would create a leaf with one entry.

## Ordinals

Reusing small ordinals would save about a byte for each entry. But a new holder could then not fill a
stripe before it has loaded the live list, and a cached leaf could name a stripe's successor. Ordinals
therefore only rise, the root holds the next one, and leaves store differences. They also give a stripe's age.

## Live bitmaps

Collection must know a stripe's live blocks without reading a leaf for each. The merge at a checkpoint sees
every replaced entry, and clears its bit. So a block is live if its bit is set and the committed overlay has
no entry for it, which is also the test of B6. That holds only while the tree is constant, so one task
alternates between checkpoints and collection.

| Stored bitmaps of 183,000 stripes (calculated) | Bytes for each checkpoint of a slow volume |
|---|---|
| In the live list | 28 MB |
| In copy-on-write pages, chosen | 4 MB of list, and a page for each changed stripe |

The pages load after the first read, and the servers' sweep never reads them. The list is still written whole,
and encoded and decoded without yielding.

## Replay

A checkpoint starts after a 64th of the live blocks, at most 2 million entries, or after 40 records. Commits wait
at four times that many entries, at most 3 million, or at 62 records. One commit can exceed the entry limit.
`StripeCostTest.DISABLED_MeasureReplay` replays 3 million random entries in 0.8 s of CPU time on a shared
machine, with 5,900 reads. That leaves out the network, and the checkpoint of a full volume.

600 commits of one block each write fewer than 720 stripes, and leave at most 64 records and 64 undersized
stripes at every third commit, where the test looks.

## Unreadable leaves

A checkpoint that needs every changed leaf would stop at one lost page, and 22 commits later all writes would
too. Replacing the leaf with error entries would make the loss permanent, although a drive may return. So the
leaf stays, and the checkpoint carries its changes as deferred entries until the leaf is readable. A lost
checkpoint, index page or commit record still makes the whole map unreadable, and a lost bitmap page stops
checkpoints. The load is repeated until they return.

## A bug: the sweep overtook reads

The holder deletes a stripe only after the reads that may use it. The first version forgot that servers delete by
the anchored checkpoint, and know nothing of reads. 1,800 seeds of the model test missed it, because its reads are
short. `ReadInProgressDelaysTheEvidenceAgainstItsStripe` showed it. The root now names a checkpoint as anchored only
after the reads that began before it.

## Mutations

Each rule was broken on purpose. The last column says whether the model test's 60 seeds failed too.

| Rule | Mutation | Test that failed | Model |
|---|---|---|---|
| B1 | Repeat a failed write under its id | `FailedWritesAreRepeatedUnderNewIdsAndThenExcluded` | Yes |
| B3 | Collection skips blocks with a staged overwrite | `CheckpointAndCollectionPublishNoStagedBlock` | Yes |
| B3 | A checkpoint merges staged discards | The same | Yes |
| B3, counterexample 12 | A commit drops blocks that the next one overwrites | `CommitHasTheLastVersionsOfItsSpanAndNoLaterOnes` | Yes |
| B6 | Relocate blocks that changed meanwhile | `ReplayOmitsRelocationsOfBlocksThatChangedMeanwhile` | Yes |
| B6, counterexample 1 | Replay ignores the applied pages | The same | Yes |
| B6 | Remove a stripe with an unreadable block | `UnreadableBlockStaysAnErrorAndItsStripeIsKept` | No |
| B7 | Collect stripes that replay needs | `ReplayOmitsRelocationsOfBlocksThatChangedMeanwhile` | Yes |
| B7 | Delete without an anchor | `NothingIsDeletedOrExcludedBeforeItsCommitIsAnchored` | Yes |
| B7, counterexample 19 | The watermark covers uncommitted stripes | `WatermarkDoesNotCoverUncommittedStripes` | Yes |
| B7 | Delete during a read | `ReadInProgressDelaysTheDeletionOfItsStripe` | Yes |
| B7 | No checkpoint after a failed write | `FailedWritesAreRepeatedUnderNewIdsAndThenExcluded` | Yes |
| Counterexample 11 | The watermark covers only its own writer, and a new holder writes none at once | `EvidenceExcludesMissedDeletionsAndLateStripesOfAFencedHolder` | Yes |
| B8, counterexample 9 | Records do not use the reserve | `DiscardsAndCollectionEmptyAFullCluster` | No |
| B8, counterexample 9 | Collection ignores the code that it would write | `CollectionDoesNotTurnCodedStripesIntoLargerReplicas` | Yes |
| Counterexample 13 | Commits never wait for a checkpoint | `CommitsWaitForABlockedCheckpointAtTheRecordLimit` | No |
| Counterexample 13 | Undersized stripes are not merged | `RecordsAndUndersizedStripesStayBounded` | No |

The test of counterexample 1 passed at first with its mutation: a checkpoint ran before the crash, so nothing was
replayed. It now blocks that checkpoint.
