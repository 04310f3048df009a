# A slow cache device was kept while its guest wrote a moderate load

An independent tester (a model) found it. The script is `busy_slow_mirror_is_kept.py`. A mirror or local device took 0 to 100 ms for each write.
For all of 45 s the guest's median was about 95 ms, and health was `ok`.

| Cause | Fix |
|---|---|
| The slowness created a backlog, which raised the latency limit from 25 to 75 ms. That assumed 4 MiB in flight, but one stream of the log has at most 2 MiB | A copy reports its bytes in flight, and the limit is their time at 56 MB/s, from 25 to 75 ms. A copy of an earlier release keeps 75 ms |
| One fast record or renewal restarted the observation | It continues while slow samples outnumber fast ones |

The two changes were not measured separately. In 60 simulated seeds the mirror is now replaced after a median of 1.2 s, and at most 7.2 s. Before, it was kept for 50 s in 8 of 8.

**Test.** `LogLivenessTest.BusyMirrorWithVaryingHighLatencyIsReplaced`. The script passes for the mirror and the local device.

**Cost.** A saturated device that gives one shard 28 to 56 MB/s can now be replaced too, if the other copy is much faster.
