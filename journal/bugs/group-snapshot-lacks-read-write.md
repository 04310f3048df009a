# A group snapshot could lack a write that a guest had read

A developer (a model) noted it when the pause was [designed](../decisions/snapshot-cut.md). A write that committed after one member's cut
was not acknowledged, but a read returned it. The guest could then write to a member that was not cut yet.

**Cause.** The pause delayed only acknowledgements.

**Fix.** The pause records the blocks that commit during it. A read or an allocation query that overlaps one is repeated after the pause,
also if it is forwarded by a migration's destination. The check follows the read, like that of the lease, because a read that began
before the cut can get later data from the backend.

**Test.** `WriteAfterTheCutIsNotReadDuringThePause`, which failed before.

**Cost.** Such a read waits for the rest of the pause, at most 15 ms. Reads of other blocks do not.
