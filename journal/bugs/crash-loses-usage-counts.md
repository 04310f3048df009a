# A crash lost up to 15 minutes of usage counts

The documents had this limit. It has no script.

**Cause.** Only the owner's memory had the counts since its last update of etcd.

**Fix.** Each renewal of the read lease carries them to the other copy. The next lease holder gets them with its fence and
stores them. They are cumulative, so an owner that was only paused adds nothing twice.

**Test.** `UsageRecoveryTest`.

**Not fixed.** If both hosts crash, the counts are lost as before; `CountsSurviveTheCrashOfBothHosts` is an expected failure.
Storing them with the commit marks needs a new entry type in the log, and would make a reader write to it.
