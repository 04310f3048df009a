# A host that reached no storage node kept its root lease

**Found by** the author of the root leases, who left an expected failure. It had no script.

**Symptom.** `image create` and every other change of that root timed out.

**Cause.** A manager replaced a holder only if it missed a ping.

**Fix.** The manager also has the holder ping the root's working replicas, with the request that storage nodes answer as witnesses. If it reaches
fewer than two and another host reaches them, that host gets the lease. A timeout could not tell such a holder from one that loads a large map.
A holder with a guest or a copy of the log is never replaced this way.

**Test.** `HolderThatCannotReachTheStorageNodesIsReplaced` failed before.

**Cost.** One more call, and up to three pings, for each check of a root lease.
