# Garbage that a release had kept filled the cluster

An independent tester (a model) found it on real processes, before any release had it. Other volumes' writes waited with live data at 54% of the capacity, and `status` advised deleting volumes.
38b6b234 passed both cases, because every release of a lease collected down to 10%.

| Case | Cause |
|---|---|
| A host dies, and its volumes stay attached | The mirror recovered each volume, and released it with its garbage, as after a detach. But the managers granted a lease for that garbage only to a volume without an attachment |
| All managers are down while the cluster fills | A detached volume has no holder, and only a manager grants a lease |

The wrong guesses were that every release is a detach, and that space can wait for a manager. The guarantees say that I/O needs none.

| Option | Result |
|---|---|
| Keep garbage only at a detach (98acf307) | A detach copies nothing. The second case remains, and the guarantees needed a new exception |
| The holder keeps the lease until the volume counts as idle | Not built. It only postpones the same rewrite, and a drain of that host would wait for it |
| The managers limit all retained garbage to 2% of the capacity | Not built. Records would need byte counts, and writes would still stop earlier without a manager than with one |
| **Every release collects, as in 38b6b234** | Chosen. The promise holds, and the managers' work set and two fields are gone |

**The cost** is that a detach rewrites a busy volume again. At 38b6b234 that took 1.3 to 1.6 backend bytes for each live byte, from 50% of garbage. It runs after
the detach has returned, and the next attach ends it. Avoiding it safely needs a collector that works without a new lease, such as the storage nodes.

**Tests.** Both cases of `ReleasedVolumeTest`. At 98acf307 the first one's volume kept over 1.5 times its live bytes.
