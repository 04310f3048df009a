# A small reader gets less than its share of a tenfold overload (K14)

Known from the documents. The paid rates do not fit here, so it concerns only the promise that floors fall in proportion.

**Cause.** The divisor overshot to 18 for an ideal of 10. The device then idled for 250 ms, which reset the divisor to 1,
and it took 20 s to rise again. Meanwhile the reader's 16 requests waited behind a second of scans.

**Partial fix.** An idle interval halves the divisor. The share rose from 0.55 to 0.83. A reset only after a whole idle second gave
the same, but left the floors at 0.13 for seconds after the overload had ended. The overshoot remains.

**Later attempts.** The backlog's noise often looks like draining, which blocks the divisor's rise. Ignoring that after a second of overload gave a median
of 0.86 for ten seeds. Also halving only after two idle intervals gave 0.90, but single seeds got 0.71 to 0.80. Neither was kept.

**Test.** `BackendReadOverloadTest.TenTimesOverloadIsSharedInProportion` stays an expected failure, with a regression limit of 0.7.
