# A read failed instead of waiting for the stopped node that had the intact block

**Found by.** Seed 28483 of `twinblk_simulate` at commit e6fb70a: one storage node was corrupt, one refused and one hung.

**Symptom.** A guest got `kCorruption`, although two nodes that would return had the block.

**Cause.** New replicas copied the group from its only running replica, bad block included, and were promoted. The
stopped nodes were then evicted, so every in-sync replica had the bad block, and hosts ask no others.

**Fix.** A replica answers `kNotFound` for a single bad block until its repair has asked every holder that is not in
sync, so the host keeps trying. The map now records which nodes were removed, and those do not count. The host cannot
decide this: it would fail the read between a holder's return and the repair.

**Cost.** A read of a block that is bad everywhere, and so a salvage, waits until a stopped holder returns or is removed.

**Tests.** `RebuiltBadBlockTest`; its first test was an expected failure. The seed fails before the fix and passes with it.
