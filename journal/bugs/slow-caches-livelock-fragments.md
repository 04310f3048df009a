# With slow cache devices on all hosts, the owner replaced its fragment without end

**Found by.** An independent tester (a model) of the core: `slow_caches_livelock_fragments.py`.

**Symptom.** Three hosts whose devices take up to 2.8 s for a write acknowledged none of 12 writes in 45 s, and opened 36 fragments.

**Cause.** The stall timeout stopped growing at 1.2 s. Each seal dropped the appends in flight, so no record ever had the time to commit.

**Fix.** While consecutive fragments are sealed before their first commit, and their copies are only late, the timeout keeps doubling, up to 19.2 s.

**A regression of that fix.** A fragment kept its timeout for eight times that long, for any failure. An independent tester (a model) of the hosts' fixes
paused a mirror 12 s after a link's congestion had ended, and writes stalled for 3.75 s instead of 0.2 s (`stall_timeout_checks.py --bandwidth`). Now:

| Rule | Reason |
|---|---|
| Only a copy that answers its renewals gets the long timeout, and it is polled meanwhile | A paused or partitioned host answers none |
| After the first commit, that timeout is four times the recent peak of the commit latency. It falls by 2 s each second, and ends after 10 s without a record | It follows the slowness, and ends with it |
| The timeout of a renewal follows its own round trips in the same way | A congested link delays renewals too |

Only a fragment that follows five without a commit has these rules, since otherwise a device that becomes slow would extend its own timeout.
The script now measures 0.18 s after either kind of slow period.

**Wrong guess.** The observed timeout was first limited to that of the first record. A later record also waits for commit marks, so it took twice as long, and sealed the fragment.

**Rejected.** Keeping the fragment if every other host has stalled recently: with 16 partners, a host that has not is always left.

**Cost.** While every device is slow, one that hangs cannot be told from the others for four times their latency, and each waiting volume sends about 13 renewals a second to a copy.

**Open.** After several short fragments, the next has a timeout of up to 1.2 s for 10 s, also for a silent mirror. That backoff is older, and keeps an
overloaded cluster from sealing without end. `SilentMirrorOfAYoungFragmentIsReplacedWithin250Ms` is the expected failure, and `HungDeviceAmongSlowOnes*` that of the cost.

**Test.** `VaryingLatencyTest.WritesCompleteAlthoughEveryDeviceTakesSeconds` and `StallAfterSlowPeriodTest`.
