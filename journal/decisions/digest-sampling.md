# A difference of digests is sampled again before a listing

**Problem.** The members of a group compare digests every 500 ms. One stripe in transit makes them differ, and each member then listed all units of the group: 2 million entries at production size.
On a full host's six storage nodes, that took [about a quarter of their CPU time](back-thread.md#tried-and-not-kept).

**Constraint.** The managers report `ok` once a difference has lasted 1.2 s and no member has reported a missing unit (`ComparisonTracker`). So a member must find one in the first round that shows it, and report it in the second.

| Option | Result |
|---|---|
| List when the same difference repeats in the next round, or after four rounds | It halved the storage nodes' user time outside TLS and checksums in the earlier trial. By reading, it reports one to three rounds later, so the health could be `ok` while a unit is missing. Not built again |
| The same, with a longer interval for the managers | Garbage also makes a lasting difference, and would keep the health `degraded` for seconds. On paper only |
| **Sample the differing members up to eight times within 100 ms, and list unless each shows its known difference once** | A missing unit changes every sample, so nothing is missed. The listing starts at most 100 ms later, and its entries count as found at the comparison |
| Digests of ranges | It would also shrink the listings that are needed, but changes the protocol. Not built |

A member that has not compared itself since a pause, a partition or a change of the group still lists at once. The samples use the existing call, so earlier releases answer them.

**Result (simulated).** In `BusyGroupTest`, 11 members with a stripe in transit for a third of the time made 71 listings in 10 s before, and make at most 2. `MissingUnitIsReportedAfterTwoRounds` passes before and after.

**Limit.** A group in which some stripe is always in transit to one member still lists as often as before, and pays up to eight small calls for each differing member. The CPU time of real storage nodes was not measured by itself.
