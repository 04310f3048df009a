# A second refusal of every volume cannot be lifted

Found by a model while it designed [the merge](../decisions/lift-by-merging.md). If etcd and the replicas are absent again before the
first refusal is lifted or given up, the volumes that were created in between stay refused. They can be salvaged.

## Cause

A journal keeps only what preceded the first refusal.

## Fix

The generation and each position list the open refusals, and a journal keeps a report and a replica for each. A restore merges every proven
former plan, the latest first, because its records have the deletions and updates of the earlier ones' volumes. A refusal whose source lacked a
deletion delays the earlier ones until it is lifted itself. Before, that deletion discarded all evidence.

Lifts in any order needed two more rules. The mark of an updated rate has a revision, since both histories can have one. And a replica from
before a refusal no longer proves a backup from after it.

In the new random test, 2 of 400 seeds gave a delayed lift up because no listed volume was refused. Proven records are now never given up.

## Test

`SecondRefusalTest` and `RandomRestoreTest.RepeatedRefusalsAreLiftedInAnyOrder`.

## Costs

A keeper stores one more replica for each open refusal.
