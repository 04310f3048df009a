# A map that only a host had stopped destage

**Found by.** An independent tester (a model) whose part was "handoff". Script:
`map_change_without_manager`.

**Symptom.** With the managers down, the host waited for a joining replica that did not know of its own
addition.

**Cause.** A shard refused writes to a group in which its map had no active replica for it, and no other
shard had the new map.

**Fix.** A shard accepts such a write if the request's map is newer, within one generation. The replica
can only be joining there, since a promotion needs its own report. It keeps the data until it has read
that map.

**Rejected.** Taking the map from the host would let a host forge one.

**Test.** `RecoveryProgressTest.WriteUnderMapThatOnlyHostHasCompletes`.
