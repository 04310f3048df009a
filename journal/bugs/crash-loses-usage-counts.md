# A crash lost up to 15 minutes of usage counts

The documents had this limit. It has no script.

**Cause.** Only the owner's memory had the counts since its last update of etcd.

**Fix.** Each renewal of the read lease carries them to the other copy. The next lease holder gets them with its fence and
stores them. They are cumulative, so an owner that was only paused adds nothing twice.

**Test.** `UsageRecoveryTest`.

**A crash of both hosts** lost them as before. Each shard now writes the counts that it has received to `usage-N.journal` in its state directory, at once
after an idle period and otherwise every 10 s, and answers a fence with them after a restart. Nothing waits for that file.
`CountsSurviveTheCrashOfBothHosts` failed before. Storing them with the commit marks would need a new entry type in the log, and make a reader write to it.

**Cost.** One synced file write every 10 s for each busy shard. The counts of the last 10 s before such a crash are still lost, and those of the last renewal interval in any crash.
