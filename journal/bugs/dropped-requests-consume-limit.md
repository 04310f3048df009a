# Dropped requests counted against `limit_iops`

**Found by.** An independent tester (a model). The script is `dropped_requests_consume_limit.py`.

**Symptom.** After a guest exited with 64 queued writes of 1 MiB, the next client's first read took 7 s.

**Cause.** A request reserves its position in the limiter on arrival, and nothing returned it.

**Fix.** Dropped writes and cancelled reads release their positions, which are reused once no later one is reserved. Advancing the whole schedule
instead would let a guest pass the limit by cancelling requests. So a request that already waits keeps its start time.

**Tests.** `WriteSchedulerTest.DroppedRequestsDoNotCountAgainstTheLimit` and `RateLimiterTest.ReleasedPositionIsReusedOnlyAfterAllLaterOnes`.
