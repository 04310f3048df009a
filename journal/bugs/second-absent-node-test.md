# `SecondAbsentNodeEndsTheDeferral` depended on the random groups

**Found by.** `TWINBLK_TEST_SEED` 4 to 6 on 4020294, and then the default seed after other fixes.

**Symptom.** One group stayed on the stopped node.

**Cause.** By reading: the test stopped `storage0` and `storage1`, which may hold two of a group's three replicas. A write may have reached only those two, so that group must wait for one of them.

**Fix.** The test's second node now shares no replicated group with the first. It passes with seeds 1 to 12.
