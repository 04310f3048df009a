# Waiting flattenings kept a full cluster from being emptied

**Found by** a tester, on real processes. Each host held eight leases of detached clones whose flattening waited for space.
A deleted volume that had once had a reference needs a root lease to free its blocks, and a host with eight gets no more.
So the deletion that would end the wait never ran (B8). With seven leases on each host, writes resumed in 6 s.

The limits (2 for flattening, 8 for collection) assumed that every flattening lease is a granted one. A clone that is
detached during its flattening keeps its lease without a grant, so their number has no bound.

**Fix.** A flattening counts only against the limit of flattenings. Raising the limit would only have moved the case, and releasing
a waiting lease would load its map again at every attempt.

**Test.** `B8WaitingCopiesLeaveARootLeaseForADeletion` failed before the fix.
