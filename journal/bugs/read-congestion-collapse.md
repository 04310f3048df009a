# Cold scans left a bystander 2% of its rate

An independent tester (a model) found it in its part `stress`. The script is `read_congestion_collapse`. Seven scans kept the
backend in a congestion collapse although the paid rates fitted.

**Cause.** That of [read_retry_livelock](read-retry-livelock.md), with the hedge after 1.1 s as the feedback.

**Fix.** The same.

**Test.** `BackendReadOverloadTest.ColdScansLeaveNeighbourItsPaidRateAndReadEachBlockOnce`. In the script the bystander gets
at least 663 reads of a paid 500, and the goodput is 5,957 of 6,000.
