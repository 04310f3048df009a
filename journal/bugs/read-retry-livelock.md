# Overload ended all backend reads

An independent tester (a model) found it in its part `stress`. The script is `read_retry_livelock`. With 1 MiB reads at 4.3
times the backend's capacity, the goodput fell to zero for good.

**Cause.** Nothing limited a volume's reads before a price applied, so a burst queued seconds of work. Each read was then
repeated on both other replicas after 1.1 s, free of charge, and again after a timeout of 10 s. The devices executed only
abandoned reads.

**Fix.** Each volume has a read window of 250 ms of its floor or 100 ms of its present rate, so its backlog waits on the
host, where cancelling it costs nothing. Large reads are divided into pieces of 5 ms of the rate, at least 64 KiB. A call has
no timeout while its peer answers pings. A read on a shard that answers is hedged outside the budget only after four times
the host's mean latency, and is then charged to the volume. Reads of images from another shard had the same timeout, and lost
it too.

**Test.** `BackendReadOverloadTest.TenTimesOverloadKeepsGoodputAndEndsWithinSeconds`. The script's goodput is 1,441 of 1,500.

On real processes, twelve volumes of 500 IOPS overloaded a backend of 600 for 60 s, eleven with 1 MiB reads at depth 32. In one
run the goodput was 554, a host stayed at 32 MiB and a storage node at 18 MiB. When the capacity rose to 9,000, the goodput was
6,862 in the first second and 9,001 in the next. The twelfth, a 4 KiB reader, got only about 17 of its proportional 50 during the overload.

**What failed.** At first a read kept its part of the window while it was split around bad blocks, so its pieces waited for
it. The backend's random fault tests found that deadlock.

**Not done.** A read that was sent is not cancelled on the storage shard. The windows and the hedge budget bound those.

**Cost.** A volume below about 200 MiB/s sends a 1 MiB read as 2 to 16 requests.
