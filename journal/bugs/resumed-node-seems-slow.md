# A storage node was suspended as slow just after a pause

**Found by.** Other seeds of `MoveUnderLoadTest.WritesRecoverAfterStalledDestageHasFilledTheBudgets`.

**Symptom.** In one of 32 seeds, writers had 0.36 of their paid rate instead of 0.5, three seconds after two
paused storage nodes had resumed.

**Cause.** The commit round that spanned the pause counted as seconds of device time. The node was
readmitted while the average was still high, and its backlog then looked like a relapse. The three worst seeds
had such a suspension, and two good ones did not.

**Fix.** A round's duration counts only the time for which the process ran. Those 32 seeds then passed, but
two of 32 new ones did not. Hosts keep reporting the writes that waited through the pause until the node has completed
them, which also suspended it. A manager now ignores reports for 0.5 s after a suspended shard answers again,
as it does after a restart. The worst of 64 seeds, half of them new, is 0.54.

**Tests.** `RecoveryProgressTest.PauseDuringACommitRoundDoesNotMakeTheDeviceSeemSlow` and
`SlowShardTest.ReportsAboutAnEndedSilenceDoNotSuspendTheShardAgain`. Each failed before its fix.
