# `node abandon` reported intact groups as lost

**Found by.** An independent tester (a model) that checked recorded histories. Script: `abandon_reports_intact_groups_as_lost`.

**Symptom.** After the tolerated loss of a rack and a server, the command said that six groups would start empty. Every block was intact.

**Cause.** It counted each group that cannot change its members, readable or not.

**Fix.** `lost_group_count` has only unreadable groups, and the new `blocked_group_count` the others. Those still need `--accept-data-loss`, because a write during an earlier outage may
have reached only the lost drives, and the refusal says so.

**Test.** `TwoEmptiedReplicasAreNamedUntilTheyAreAbandoned` expected one lost group, and now expects one blocked group.
