# One undecodable row blocked the repair of its whole stripe

**Found by.** A second reader, with a fault script of the chunk backend, which passed it.

**Symptom.** Two of three replicas are destroyed, and the third has one bad sector. That block is unreadable, which is right, and the health
is `critical`. But the stripe's other blocks stayed on that one drive. When it was replaced too, 192 blocks were lost instead of one.

**Cause.** A drive stored only whole, verified units, so a rebuild failed if any row did. `decode_unit_by_rows` was also tried only for a member's own damaged unit,
because only that member has a digest to verify the result.

**Fix.** A member without a unit decodes by rows too, writes a marker for each undecodable page, and stores the result as a damaged unit without a digest.
So it never counts as redundancy, the health stays `critical`, no outgoing member is released, and intact sources replace it when they return.
Readers verify each page against the map, so neither a marker nor a wrongly decoded page is returned. Row repair treats a marker as unreadable; zeroes
on two replicas would outvote the right page.

**Rejected.** The lease holder could collect a stripe that the servers report as lost. That needs a report to the holder and a root lease for a detached
volume, and it would not protect map pages.

**Limits.** A damaged unit is replaced only by a verified one, since an unverified page could overwrite the only right copy. A silently wrong page of the only source is copied as it is.

**Tests.** `DamagedDriveTest.UnreadableSectorOfTheOnlySourceCostsOneBlock`, `RepairCodeTest.UndecodableRowLeaves*`.
