# Dropping a tail invalidated the survivor's trim point

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`dropped_tail_ignores_mirror_trim.py`. One host was lost, and the volume stayed refused even after
`--accept-rollback-risk`. No release had this bug.

## Cause

[An earlier fix](trim-point-revives-dropped-tail.md) ignored the trim points of all sealed fragments while one had
dropped records. The owner's last trim had reached only the mirror, so the records that it had freed were required again.

## Fix

| Case | Rule |
|---|---|
| The survivor has the trim point | The drop stores it in etcd |
| Its device is still writing it | The drop waits, since the fence does not stop that write |
| A later failover meets the same fault before the first drop is destaged | A drop stores its epoch. The copies of later fragments count, because none was chosen with a higher trim point than its holder's |
| The holder that sent the trim takes the lease again, as it does for a drop | The acquisition stores its destaged sequence, so the tail needs no drop. The manager accepts it only from the present lease, which could have stored it just before |
| A copy that was silent during the drop is the last one of its fragment | It counts after `--accept-rollback-risk`. A block may then change to a dropped write |

Believing every trim point, and hiding the dropped blocks until they are logged or destaged again, would need no operator.
It lost because a trim point beyond the fragment removes its list of blocks, so a partial destage would leave the replicas different.
Trimming only through etcd while a tail is pending would stop a full log while the managers are down (G24).

The last row remains only if another host takes the lease before the holder reaches a manager. Announcing each trim to the
other copy first would not be safe: a copy that is not fenced yet could learn of a write that the fenced holder completed late (I13).

## Tests

`DroppedTailTrimTest`, `MissedDropTest.NextLeaseOfHolderStoresItsUnreportedTrimPoint` and `RecoveryPlanTest.TrimPointOfSealedFragmentCountsIfItOpenedAfterLastDrop`.
`MissedDropTest.LossOfTheOtherCopyIsRefusedUntilTheRiskIsAccepted` asserts the refusal of the last row, and checks the command.
