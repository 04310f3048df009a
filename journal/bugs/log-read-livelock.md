# Clones that read dirty data livelocked their host

An independent tester (a model) found it in its part `stress`. The script is `log_read_livelock`. The goodput fell below 10
MiB/s, and the host grew by 115 MiB/s.

**Cause.** That of [dirty_read_retry_livelock](dirty-read-retry-livelock.md). Clones also skipped the read window that
had protected plain volumes.

**Fix.** The same.

**Test.** `ReadBurstTest.DirtyReadsCompleteAtSpeedOfCacheDevice`. The script gives 122 MiB/s, and the host's memory goes from
292 to 336 MiB in 30 s.
