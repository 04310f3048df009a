# A storage node's certificate could read every stripe

**Found by** a model's review of the tests that the stripe backend had weakened (K15). **Fixed for blocks; open for roots.**

**Cause.** The sweep and the map audit read checkpoints and commit records in any group. A server cannot tell those stripes from data, so it let any storage node read any unit.

**Fix.** A unit is read only by the members of its group. Other servers ask a member, which decodes the stripe's footer and returns only pages of the tail. It takes the page count from
its own unit, since a block could look like a footer. The caller verifies the pages against its own checksums.

**Rejected.** A mark for record stripes in the unit or its id: a commit record shares its stripe with blocks, and stored stripes have no mark.

**Tests.** `StorageNodeReadsAndChangesOnlyItsOwnGroupsAndReadsNoWriteLog` failed before. `ForeignGroupTest` checks the new method and the sweep.

**Cost.** One more hop for a foreign checkpoint. In a rolling upgrade, a node that is not upgraded yet cannot sweep by the checkpoints on upgraded ones.

**Open.** [storage-node-deletes-any-volume](storage-node-deletes-any-volume.md) continues with the roots and the deletions.
