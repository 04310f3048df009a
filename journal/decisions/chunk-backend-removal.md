# Deleting the chunk backend

**The last commit in which it runs is c3570fb**, beside the stripes. Its sources, without the image copy, are last in 15b25f87.

[The comparison](stripe-comparison.md) was mixed on a volume of 2 GiB: a thirtieth of the device operations, half the storage CPU time and
half the space at rest, against half again the host's CPU time and a third to half less sequential throughput. That size favours chunks,
whose block tables then fit in memory. Their costs at production sizes follow from overwriting in place, while the stripes' losses seemed to be in one
thread of the host, which was not tuned yet. So the fallback design was not built. **That is not settled:** afterwards [a full host fell behind](../bugs/full-host-falls-behind-on-stripes.md).

| Deleted with it | Why it is no longer needed |
|---|---|
| Destage in independent rounds, and records that stand in for others | A commit publishes a whole span |
| The deferral of large discards, and their cost in admission | A zeroed range costs the same at any size |
| The rewrite of a dropped tail's blocks | The adopted root decides whether a record took effect |
| Reading the versions of dirty chunks to detect a log's rollback | The root has the acknowledged sequence |
| Merging two placement maps in a restore | The members store their groups |

The commit removes 20,600 lines, tests included.

**The order mattered.** The daemons switched first, and the simulated cluster next, with a list of tests pinned to chunks that shrank
to nothing. Porting the tests found what the stripe tests had not: a drain that [could not finish](group-retirement.md), a log that was
neither sealed nor repaired while its root was unreachable, and paid rates that held for only one volume.

**What is worse.** A lost root or checkpoint loses a whole volume, where a lost group of chunks lost a part of every volume. A full
backend holds overwrites. A failover waits for the root. One drive is served by one thread.
