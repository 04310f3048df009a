# A slow forwarded read was repeated without end

An independent tester (a model) found it in its part `clients`. The script is `forwarded_read_livelock`. A read of 32 MiB on
a migration's destination never completed.

**Cause.** The attached host cancelled the read after 2 s, and the other host started it again from the beginning.

**Fix.** The 2 s now limit only the wait for the lease, and the call lasts while the peer answers. Reads are forwarded in
slices of 1 MiB, with 8 MiB in flight, so a failure repeats one slice.

**Test.** `ReadBurstTest.ForwardedReadsCompleteAtSpeedOfBackend`. The script's read takes 5.3 s and misses 32 MiB instead of
736.
