# A read that spanned the end of a flatten could return a discarded block's inherited data

**Found by** an independent tester (a model; part: upgrade), by reading. It was not seen on real processes.

**Cause.** A read chose its lower layer before it read the upper one. After the layer's removal, a discard leaves a
block unwritten, which such a read then took from the former layer. The lead also suspected that a checkpoint drops
stored zeroes; none does, so snapshots are not affected.

**Fix.** If the parent or the legacy layer was removed during the read, the volume's own layer is read again.

**Test.** `CloneVolumeTest.ReadThatSpansTheEndOfAFlattenAndADiscardReturnsNoInheritedBlock`. The legacy layer's part has
none.
