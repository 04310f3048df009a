# A salvage returned wrong blocks that it did not list

**Found by** reading, and by independent testers (models; parts: the core, the record and the late fixes) as leads.

**Symptoms.** The blocks of a lost commit, and those of the commits that a rolled-back root lacked, kept older contents. Only `has_outdated_blocks` said so, and not even that if the root
was lost and the hosts of the log's end were silent. After a lost checkpoint, the search ignored all but the newest 32 GiB. The list and the copy came from two loads of the map, so a loss between them was not listed.

**Cause.** The list had what was known to be doubtful. A lost commit may have written, discarded or reverted any block.

**Fix.** One rule: a block is listed unless something after the last loss wrote it, which is a commit that the root leads to, or a record of the log. One pass over the summaries yields both the entries
and those blocks. That pass keeps the entries of as many consecutive blocks as fit into 256 MiB, and is repeated for the next ones.

| Option | Result |
|---|---|
| The next record, or the root, repeats each commit's ranges | Not built. It helps no stored data, and not after two consecutive losses. A root holds 8 KiB, so random writes would fill any list that fits |
| **List every block that is not proven current** | The list is then most of the volume. The copy still has the best contents that remain |

A lost summary of a relocation changes no contents, and lists only the blocks whose former stripe is gone.

**Tests.** `OnlyBlocksThatWereWrittenAfterALostCommitAreNotListed`, `CopyHasTheRolledBackRootAndTheLog` and `CopyOfADestroyedRootIsOutdatedIfTheEndOfItsLogIsSilent` failed before.
`EveryWrongBlockIsUnverifiedWhicheverStripeIsLost` loses each stripe in turn after writes, discards and reverts. `RemainingStateOfALostCheckpointHasMoreBlocksThanFitIntoMemory` uses a limit of 4 KiB; no test has 32 GiB.

**Cost.** Without a checkpoint, the search reads one unit of every stripe, and all summaries again for about each 15 GiB.

**Found on the way**, by other seeds of `CopyHasTheCodedStripesOfADestroyedRoot`. Without a root, the stripes after the last surviving record counted as uncommitted. But a record's own stripe is replicated, and often lost
with the root. They are now copied if the log is trimmed beyond that record. A checkpoint whose index pages were all lost also hid its stripes; their summaries now replace the tree.
The blocks of a lost leaf, or of one of several index pages, are in [salvage-zeroes-lost-leaf.md](salvage-zeroes-lost-leaf.md). The test was also wrong: the last 8 of its 200 blocks could become a replicated stripe.

**Leads that were fixed already.** `volume check` and a salvage share no cached map, and a volume with a page that is corrupt on all drives is accepted.
