# Two close episodes of latency pressure wasted capacity

**Found by.** The test below, after an unrelated change of message sizes. Before that change, one of 16
other seeds failed too.

**Symptom.** With saturated storage links, the utilization was 0.89 instead of at least 0.9.

**Cause.** The latency price undoes most of a reduction within a few tenths of a second. A new episode
in that time reset the sum of reductions, so the rest was never undone.

**Fix.** A new episode keeps the remainder. The lowest utilization of 24 seeds is now 0.916.

**Test.** `RateControl/FleetTest.FloorsHoldWhenStorageLinksSaturateBeforeDevices/Reads`.
