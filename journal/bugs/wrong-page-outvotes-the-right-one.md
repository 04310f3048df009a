# Units with corrupt pages in different rows were never repaired

**Found by.** An independent tester (a model) of the core, by reading. Unit tests confirmed it for all three codes.

**Symptom.** Two replicas have a corrupt page each, in different rows, and the third is replaced. The replacement stored the pages of one source, whose wrong
page then had the majority. No unit ever regained its digest, so the health stayed `critical`, and one more loss could destroy a block. No read
returned wrong data, since readers verify each page.

**Cause.** Row repair made one choice for each row, by majority, and gave up if the unit's digest did not match.

**Fix.** A member with a damaged unit then tries other combinations against its digest: for each row its own page, and those that the other units suggest, fewest
changed rows first. That also repairs the stripes that are already in this state. A replacement that cannot tell which page of a coded row is wrong stores the marker instead of a guess.

**Wrong guess.** A marker for replicas too. It removes the vote, but repairs nothing, since each source still sees two differing pages. A guess is right half of the time, and readers can use it.

**Limit.** 1,024 combinations, which covers any ten disputed rows of a replica. One member that succeeds is enough to repair the other replicas.

**Cost.** A failed row repair reads its sources twice, and hashes its unit up to 1,024 times.

**Tests.** `RepairCodeTest.SourcesWithDifferentCorruptRows*`, `RepairTest.RightPageIsFoundAlthoughTwoReplicasHaveTheSameWrongOne`.
