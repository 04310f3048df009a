# The loss of a tail's only copy needed `--accept-rollback-risk`

These two cases remained after [the first fix](one-loss-refuses-forever.md), whose author (a model) left
them as expected failures. They have no script.

| Case | Cause |
|---|---|
| The survivor made a planned restart before the holder had dropped the tail | A restarted copy cannot show that a record which it lacks was never committed |
| No second host could take the tail, and the volume was detached | The tail stopped being pending so that it could be destaged. A drop could then have left the storage replicas different |

## Fix

One rule replaces three special cases: no read sees a tail that has one copy, so it can always be dropped.

- A pending tail lists its blocks in etcd. Their reads, block status and images wait until it has two copies
  or is trimmed. Everything else runs, including its destage.
- After a drop, the holder reads those blocks from the backend and writes them back under its lease. That makes
  the replicas equal and fences late writes. Either contents are valid, since the write was never acknowledged.
- A planned stop fences its copy of a pending tail and stores its end in etcd. It needs no lease holder for that.
- A host of an earlier release does not hide the blocks, so the tail stops being pending when one opens a fragment.

## Options that lost

Not destaging such a tail was simpler. But it can contain acknowledged writes, which must reach the backend
when no second host runs. Letting the stop wait for the holder's drop fails if the source is lost only after
the restart.

## Tests

`PendingTailTest.VolumeServesAfterPlannedRestartOfSurvivor` and `SealedTailTest.DetachedVolumeOfTwoHosts...`
were the expected failures. `DroppedTailThatWasPartlyDestagedHasEqualReplicas` and
`ReadOfTailWaitsForItsSecondCopy` cover the rewrite and the wait. The random injector now loses a host after a
seal even if no other could take the tail.

## Costs

A pending tail adds about 7 to 16 bytes for each of its at most 2,048 records to its volume's record. Reads of its blocks wait for as long as neither a
second host nor the backend can take it; before, they were served from one copy after 10 s.
A survivor that crashes is still [not believed](loss-and-crash-refuse.md).
