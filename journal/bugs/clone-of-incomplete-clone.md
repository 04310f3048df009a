# A clone of an incomplete clone lost its inherited data

**Found by** an independent tester (a model; part: snapshots), with `clone_of_incomplete_clone_loses_data`. While a
clone waited for its parent's destage, it could be snapshotted and cloned. The second clone was confirmed, gave `EIO`,
and lost its data with the first snapshot.

**Cause.** An incomplete clone has no reference in its parent's root, and looked like any detached volume.

**Fix.** Its state is `incomplete`. A snapshot, export, diff or clone that would depend on it waits until it has its
reference. A snapshot or flatten of an unfinished salvage is refused.

**Cost.** API clients see a new value of `Volume.state`.

**Test.** `IncompleteCloneTest.IsShownAsIncompleteAndItsSnapshotWaitsForItsReference`.
