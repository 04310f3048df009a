# The conversion kept chunks that nothing needed

**Found by** reading.

## After an unreadable block

**Cause.** The progress was one block index, which stopped at the first unreadable block.

**Fix.** A pass also reports how far it has come, and which blocks it could not read. The nodes free each chunk before that end which has none of them.

**Rejected.** Committing those blocks as lost, and freeing everything. A device that is only missing would then lose data for good.

**Test.** `ChunksAfterALostBlockAreFreed` was an expected failure.

## After `--abandon-refusals`, beside an unlisted ancestor

**Cause.** Any unlisted object might have been an ancestor of that one.

**Fix.** The managers read the roots of the unlisted ancestors. While one is missing, they still free nothing.

**Test.** `AbandonedRefusalReleasesAnObjectThatIsNoAncestor` was an expected failure. Its ancestor now has a root; `AbandonedRefusalKeepsEveryObjectWhileAnAncestorIsUnknown` has the former setup.
