# A light load kept the floors low after an overload

A developer (a model) found it when `FleetTest.ColdBootsOnASaturatedBackendDoNotMultiplyTheirReads` failed after the fixes for
allocation queries and misaligned requests. Which part of that change exposed it is not known; undoing its query pacing, its
depth rule or its controller constants did not help.

**Cause.** Only 250 ms without any queue or uncommitted write reset the signals. A few writes in each interval prevented that,
and the divisor then fell by 4% for each 250 ms. Devices that were 90% idle kept a divisor of 1.2 and a price that excluded all
spare traffic for seconds.

**Fix.** 200 ms of an interval suffice.

**Test.** That one. Its boots took 1.56 to 1.76 times the backend's limit for ten seeds, and now at most 1.25 for all ten.
Before the exposing change, four of ten took over 1.5.
