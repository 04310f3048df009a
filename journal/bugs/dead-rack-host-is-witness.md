# A dead host of the owner's rack was named as a witness

**Found by** an independent tester (a model) of the core, by reading.

**Cause.** If no other rack has a third host, the witness comes from the owner's rack, whose hosts are not probed. The search for another witness chose the dead one again, and a recovery from two crashes waits for the witness.

**Fix.** No host is named that has not answered. `select_copies` probes those of the rack for up to 20 ms if it has no other. Without a witness the root stands in, until the search finds one.

**Cost.** In such a cluster, opening a fragment takes one more round trip, or 20 ms. A migration's first fragment, and one that replaces a stalled fragment early, have no witness and are replaced once more.

**Test.** `ThirdHostTest.DeadHostOfTheOwnersRackIsNoWitness`.
