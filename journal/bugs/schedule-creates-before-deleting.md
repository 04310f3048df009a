# A schedule never deleted while its creations failed or were slow

**Found by** an independent tester (a model; part: snapshots), by reading. It was not reproduced.

**Cause.** Each step created the due snapshot before it considered the retention, so a schedule stopped deleting at the
limit of 4,000 snapshots, or when each creation outlasted the interval.

**Fix.** A step deletes first whenever the schedule has more than `--keep` snapshots.

**Test.** None forces the trigger. The existing schedule tests cover the retention.
