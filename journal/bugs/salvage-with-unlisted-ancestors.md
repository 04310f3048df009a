# The salvaged copy of a clone with unlisted ancestors gave EIO

**Found by** an independent tester (a model; part: operator's tools), with `salvage_of_clone_with_unlisted_ancestors`. A
restore listed a clone from its host's journal, but not its two ancestors. The salvage succeeded, and the copy's
inherited blocks could not be read.

**Cause.** A host's reader capability follows the chain of records, which ended at the first missing one. The salvage
follows the roots.

**Fix.** If the chain of records is broken, the salvage stores the remaining ancestors from the roots in the copy's
`unlisted_ancestor_ids`. Capabilities and the chain limit use them. An existing copy must be salvaged again.

Hidden records for those ancestors were rejected, since their collection would delete volumes that a lift may return.
Once reads of a root were checked against the record's anchor, the salvage waited for ever for those records; an
unlisted volume now has no anchor.

**Test.** `UnlistedAncestorTest`. `--abandon-refusals` then freed such an ancestor's chunks (`abandon_destroys_salvaged_clone`), which
`ConversionTest.AbandonedRefusalKeepsTheUnlistedAncestorsOfAVolume` covers.
