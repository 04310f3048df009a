# A storage node that was emptied twice blocked its groups for good

**Found by** seed 19 of `RandomServerFaultsTest`, after a change of the drives' timing (commit d00c9c06). The health stayed `critical` and advised
`node abandon --accept-data-loss`, although no data was lost.

**Cause.** While other nodes were paused, the node's new drive replaced one of them in groups where its vanished drive was still an outgoing member with another
unit index. After the second loss, two indexes of a replicated group were silent, so no member could tell that it had every stripe.

**Fix.** A server with an outgoing member is the last choice for another index. If that member is silent, it gets one only in place of a removed or abandoned drive.

**Rejected.** Refusing such a server always: the release of a member that answers can wait for the replacement of a lost one. Counting a server's silent members
once: that is wrong for disks that were moved into one server.

**Test.** `ReplacementTest`.

**Cost.** A member can wait for its replacement until the vanished drive's has completed.
