# A storage node was suspended as slow just after a pause

**Found by.** Other seeds of `MoveUnderLoadTest.WritesRecoverAfterStalledDestageHasFilledTheBudgets`.

**Symptom.** In one of 32 seeds, writers had 0.36 of their paid rate instead of 0.5, three seconds after two
paused storage nodes had resumed.

**Cause.** The commit round that spanned the pause counted as seconds of device time. The node was
readmitted while the average was still high, and its backlog then looked like a relapse. The three worst seeds
had such a suspension, and two good ones did not.

**Fix.** A round's duration counts only the time for which the process ran. The worst of 32 seeds is now 0.57.

**Test.** `RecoveryProgressTest.PauseDuringACommitRoundDoesNotMakeTheDeviceSeemSlow`, which failed before the fix.
