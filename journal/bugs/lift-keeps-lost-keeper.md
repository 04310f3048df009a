# After a lift, one lost storage node stopped every command

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`lift_keeps_lost_keeper.py`. It was a regression of [the joint consensus](returning-keepers-hide-added-ones.md).

## Cause

The refusal had stored its only storage node as the keeper, and the lift kept that record although the node had failed.

## Fix

Every restore of an unproven generation stores the selected keepers. The earlier ones have reported to it or were declared lost.

## Test

`AddedKeeperTest.NodesThatReturnForALiftCountWithoutTheOnlyKeeperOfTheRefusal`.
