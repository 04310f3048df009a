# node remove could not recover a group whose last replica had restarted

**Found by.** An independent tester (a model) whose part was "backend". Script:
`remove_never_accepts_risk`.

**Symptom.** The documented command timed out, and intact data stayed unreadable.

**Cause.** The planner waited for the node's `is_removed`, which the command set only after the planner
had moved the groups. The simulation test set the flag directly.

**Fix.** With `--accept-rollback-risk` the command sets the flag first, and then waits for the groups.
Without it, it accepts no risk.

**Test.** `test_removal_of_lost_nodes_lets_restarted_last_replica_serve`, through the CLI.
