# Garbage that a release had kept filled the cluster

An independent tester (a model) found it on real processes, before any release had it. Other volumes' writes waited with live data at 54% of the capacity, and `status` advised deleting volumes.
38b6b234 passed both cases, because every release of a lease collected down to 10%.

| Case | Cause | State |
|---|---|---|
| A host dies, and its volumes stay attached | The mirror recovered each volume, and released it with its garbage, as after a detach. But the managers grant a lease for that garbage only to a volume without an attachment | **Fixed.** A release keeps garbage only if the volume is detached |
| All managers are down while the cluster fills | A detached volume has no holder, and only a manager grants a lease | **Open**, and a cost of not rewriting a volume at its detach. Writes resume when a manager starts |

The wrong guess was that every release is a detach. Granting that lease beside an attachment would avoid the rewrite after a host's death too, but it changes the lease's state machine, and was not tried.
By reading, a volume that is attached to a host which dies before it takes the lease still keeps its garbage, until it is detached or attached elsewhere.

**Test.** `RetainedGarbageTest.VolumeOfADeadHostIsCollectedBeforeItsRelease` failed without the fix.
