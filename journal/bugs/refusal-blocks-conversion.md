# A past refusal blocked the conversion and all drains

**Found by** an independent tester (a model; part: upgrade), with `past_refusal_blocks_conversion`. A cluster that once
had a refusing restore never ended its conversion, and no storage node could be drained.

**Cause.** The end waited for a verified generation, which only a lift gave.

**Fix.** If the released version made the latest restore, a lift can return only records without roots. The conversion
then ends once every storage node shows that no object has a chunk, and adopts any later record with an empty legacy
layer. In the other cases `status` names the remedy, the new `metadata restore --abandon-refusals`, after which the
chunks of unlisted objects are freed.

Ending in every unverified generation was rejected: a lift could return a volume whose root still has a legacy layer,
and its reads need the stores' metadata.

An independent tester (a model) who read the fix saw that the abandonment would free the chunks of a listed clone's
unlisted ancestor. It now frees nothing while any chain of records is broken. `AbandonedRefusalKeepsEveryObjectWhileAnAncestorIsUnknown` fails with that reverted. The
tester's `abandon_destroys_salvaged_clone` showed it and now passes.

**Test.** `test_refusal_by_a_release_does_not_block_the_conversion`, `test_abandoned_refusal_ends_the_conversion` and
`AbandonedRefusalTest`. The adoption after the end has no test.
