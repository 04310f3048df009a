# `key rotate` trusted a rolled-back root

**Found by** an independent tester (a model; part: leads), with `key_rotation_trusts_rolled_back_root`.

**Symptom.** After two root replicas were rolled back, `key rotate` skipped an encrypted volume and reported success. With the old master key
deleted, the volume could not be attached. A clone's reads failed with `EIO`.

**Cause.** [The replicas stayed stale](rolled-back-root-replicas-stay-stale.md), and the managers compared no root with its anchor.

**Fix.** `read_volume_root` reads the volume's record first, and refuses a root below its anchor. Rotation, encryption, a clone's keys and
the keys for a host all use it. A snapshot's reader has no anchor. It waits if the root is missing or older than its own, while a former
member may return or the members are still merging.

**Other readers of roots**, by reading:

| Reader | Result |
|---|---|
| Salvage | A lease checks the anchor, and a root below it is copied and marked as outdated |
| `volume check` | It already compared the anchor |
| The sweep | An old root has weaker evidence, but no false one |
| A hidden volume without a root | It is freed only if no clone, image or export has a record, and the metadata is proven |

A root that is present but lacks the snapshot gives `kUnavailable` in that state, which clones and exports repeat. Waiting inside the reader was rejected: a read that
races with flattening would then hang whenever a node is down.

**Tests.** `KeyRotationDoesNotTrustARootBelowItsAnchor` failed before. `ExportWaitsWhileARolledBackRootLacksItsSnapshot` did too.
