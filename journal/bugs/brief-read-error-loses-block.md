# A block that failed for a second was committed as lost together with another

An independent tester (a model) found it by reading, in its part `fixes_of_space`. It has no script.

**Cause.** The timeout ran for one extent, but then permitted the loss of any block of the span that failed twice.

**Fix.** Each block has to fail for the whole timeout. After the first one has, a failed span reads all its later rounds
as well, so any number of damaged blocks takes two timeouts.

The same wait ignored an overwrite if one copy was corrupt and the other's read hung. It now ends at an overwrite
whenever both hosts answer. A hung read alone never loses a block, since a slow device may still return it.

**Test.** `UnreadableRecordTest.BlockThatFailsBrieflyIsNotLostTogetherWithAnother`, `CorruptBlocksOfManyRoundsTakeTwoTimeouts`
and `OverwriteEndsTheWaitForABlockWhoseOnlyIntactCopyHangs`.

**Cost.** With damage in several records, the destage waits for up to 20 s or 10 minutes instead of half of that.
