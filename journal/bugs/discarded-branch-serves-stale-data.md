# A restore served old blocks after a discarded branch had moved the data

Found by the random simulation of branches, once it also wrote data and declared storage nodes lost: in 1 of 1,200 seeds, and with
reads directly after the restore in 2 of 1,000 more.

## Cause

The map was checked against the devices only if every storage node had reported, and otherwise trusted. Even with that check, the
outdated replicas served reads until they had merged the other holders.

## Fix

Each write is on two nodes, so the check also runs with one missing. With more, every volume is refused if the discarded branch changed the map, which positions
now show. An unproven group serves no read until every reachable node has reported its groups and the replicas have merged them.

At first, positions showed a change only after 3 s, like `map_version`, and a restore with two lost nodes missed the changes of a
branch's last seconds. That delay keeps a lagging replica from looking outdated, which cannot apply to another branch. `map_revision`
is now that of the latest map that the manager has watched or read, and a node fetches a position with every map from a manager.

## Test

`DiscardedMapRestoreTest`, and `RandomRestoreTest.BranchesOfTheHistoryUndoNoConfirmedCommand`.
`MapChangeOfTheLastSecondsIsNoticed` was an expected failure.

## Costs

After such a restore, backend reads wait for 1.5 s and the merge. With two lost nodes, any change of the map on the
discarded branch causes a refusal, even one that moved no data.
