# A throttled drive was suspended only by chance

**Symptom.** At seed 1 of `ReadmittedNodeThatIsStillSlowDoesNotStallWritesAgain`, a drive limited to 50 IOPS
was not suspended within 3 s.

**Cause.** A trace of the polls showed commit rounds of mostly 100 to 430 ms, against a median of 1 to 4 ms.
A host's report and the manager's latency rule both need 500 ms. Other seeds passed because a peak
happened to cause confirmed reports. Seed 1 had one unconfirmed report in those 3 s.

**Fix.** A drive is suspended if every poll for twice `eviction_delay` shows over 50 ms and eight times the
median, with six changes of the value. As in the other rules, few drives may be slow at once. The rule never
replaces a drive.

| Option | Result |
|---|---|
| Lower the manager's limit of 500 ms | Rejected without a run: that limit also starts a rebuild |
| Hosts report earlier | Rejected without a run: it changes the timers of every root round |
| Require only a duration | Rejected without a run: an idle drive repeats its last round's duration if that is under 400 ms, so one slow round would suspend it |
| Require a duration and changing values (chosen) | Seeds 1 to 24 pass with the test's original limit. The rule fires in 7 of them, of which only seed 1 failed before |

**Limits.** One normal sample restarts the 2 s. A drive that is permanently this much slower than the others
is suspended and readmitted repeatedly. The thresholds were tested only in the simulator.
