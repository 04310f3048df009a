# A schedule deleted every destaged snapshot while destage was blocked

**Found by.** An independent tester (a model) of the operator's tools, by reading. A simulation confirmed it.

**Symptom.** While the hosts cannot destage, new snapshots exist only in the write log, and the retention deleted the older ones for them.
A loss of both logs would then have left no readable snapshot.

**Cause.** The retention counted names only.

**Fix.** It deletes the oldest snapshot only when a later one of the schedule is in the root, and asks the holder to destage that one. If that
takes over 2 s, the schedule still creates its snapshot, and tries the deletion again within 30 s.

**Rejected.** Keeping only the newest destaged snapshot and rotating the others: two managers that see different destaged sequences could each delete the one that the other keeps.

**Cost.** Snapshots accumulate while destage is blocked, up to the limit of a volume. A schedule whose kept snapshots span less than `destage_delay` causes a destage in each interval.

**Test.** `ScheduleRetentionTest`.

**A bug of the fix.** A run kept one of a manager's 32 slots during that wait, so 32 blocked volumes stopped every other schedule, as a tester of the fixes showed with
`blocked_schedules_stop_other_schedules.py`. A waiting run now has no slot. `SchedulesThatWaitForDestageStopNoOther` failed before.
