# A dead host of the owner's rack was named as a witness

**Found by** an independent tester (a model) of the core, by reading.

**Cause.** If no other rack has a third host, the witness comes from the owner's rack, whose hosts are not probed. The search for another witness chose the dead one again, and a recovery from two crashes waits for the witness.

**Fix.** `select_copies` probes those hosts for up to 20 ms if it would name one, and names none that is silent. The root then stands in, until the search finds one.
A migration's first fragment, and one that replaces a stalled fragment early, still name such a host unprobed, until its failure starts that search.

**Cost.** In such a cluster, opening a fragment takes one more round trip, or 20 ms.

**Test.** `ThirdHostTest.DeadHostOfTheOwnersRackIsNoWitness`.
