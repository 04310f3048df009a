# One undecodable row blocks the repair of its whole stripe (open)

**Found by.** A second reader, with a fault script of the chunk backend, which passed it.

**Symptom.** Two of three replicas are destroyed, and the third has one bad sector. That block is unreadable, which is right, and the health
is `critical`. But the stripe's other blocks stay on that one drive. When it was replaced too, 192 blocks were lost instead of one.

**Cause.** A drive stores only whole units, so a rebuild fails if any row does. `decode_unit_by_rows` is also tried only for a member's own damaged unit.

**Possible fix.** The lease holder collects a stripe that the servers report as lost. Collection already copies the readable blocks and keeps the stripe, but no
report reaches the holder.

**Test.** `DamagedDriveTest.UnreadableSectorOfTheOnlySourceCostsOneBlock` has an expected failure.
