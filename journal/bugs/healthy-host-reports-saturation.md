# A healthy host reported `host_saturated` (K17)

Known from earlier testing by a model. Every volume got its paid rate, yet all were paced and reported that reason.

**Cause.** A read's latency budget is the number of outstanding reads divided by the paid rate. A guest that offers less than
its floor to the backend has few outstanding, so it always seemed to be held back by latency. It raised the latency price.

**Fix.** A reader raises that price only while its mean number of reads in flight is at least half of its recent peak.
A guest that its queue depth limits is near 1.

**Test.** `StormTest.HostThatServesEveryPaidRateIsNotReportedAsSaturated`, which was an expected failure.

**Wrong guess.** A false `is_oversubscribed`. The trace had a divisor of 1 throughout.
