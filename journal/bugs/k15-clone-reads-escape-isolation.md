# A clone's cached reads escaped isolation

It was known from earlier testing by a model. The script is `k15_clone_reads_escape_isolation`. They left a writer on the
same cache device 11% of its rate.

**Cause.** A read that waits for the backend returns its permit at once. A clone's misses are known only when they complete,
so all of its reads did so.

**Fix.** Each missed byte lets two later bytes of the clone return their permits early. Other reads hold them.

**Test.** `TenantRateTest.WriterKeepsItsRateBesideTheCachedReadsOfAClone`, whose worst window is now 1.00.
