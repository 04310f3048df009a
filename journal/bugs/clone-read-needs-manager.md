# A clone's reads waited while the managers and one storage node were down

**Found by** a tester, on real processes, and again by an independent tester (a model; part: record) with `clone_read_waits_without_managers`.

**Cause.** A reader of a snapshot loads the parent's root again after a stripe is gone. That read needed every in-sync replica, and only a
manager evicts a dead one. Either fault alone caused no wait.

**Fix.** A snapshot has the same blocks under every root that has it. So if the replicas have not all answered after 20 ms, the reader takes
any newer root from any one of them, even one whose commit is in progress. It never goes back to a lower one. The first load, the answer that
the snapshot is gone, and a final error still need all replicas. The draft in b4f00dad wanted two replicas and waited 0.5 s for each load.

**Tests.** `CollectedParentIsReadWithoutManagersAndOneStorageNode` was an expected failure. `ReadsNeedNeitherTheManagersNorOneStorageNode`
failed before.
