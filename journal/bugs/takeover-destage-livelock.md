# A mirror neither destaged nor re-mirrored after a takeover

An independent tester (a model) found it in its part `hostcore`. The script is `takeover_destage_livelock`. With 30 volumes
on a device of 3,000 IOPS, 139 MiB stayed on one copy.

**Cause.** That of [dirty_read_retry_livelock](dirty-read-retry-livelock.md): the reads of all volumes waited in one
queue, and one timeout discarded a whole round.

**Fix.** The same.

**Test.** `TakeoverBacklogTest.SlowMirrorDestagesBacklogOfManyVolumes`. The script's log is empty after 25 s.
