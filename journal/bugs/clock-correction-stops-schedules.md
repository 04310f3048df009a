# Snapshot schedules stopped silently after a clock was corrected

An independent tester (a model) found it on real processes: the managers' clocks ran a day ahead for a few seconds, and a schedule of one
snapshot in 2 s then took none until the managers restarted. `status` had no warning.

**Cause.** A manager remembered only the wall-clock time of a schedule's next run, which was then a day away.

**Fix.** It also remembers the time of the last run, and a run is due whenever the clock is outside that range. A run derives everything
else from the snapshots' names, so an extra one is harmless.

| Not chosen | Why |
|---|---|
| A monotonic timer | A clock that steps forward would miss its intervals, for up to a year |
| Waiting at most one interval | A step back by less than that would still delay a daily schedule by up to a day |

**Test.** `SnapshotSchedulesTest.ScheduleContinuesAfterTheClockIsCorrected` got no snapshot after the correction before the fix.
