# Deep large reads were executed two or three times

An independent tester (a model) found it in its part `history`. The script is `hedged_reads_collapse`. Volumes got half of
their paid rate from a backend that was 55% sold.

**Cause.** That of [read_retry_livelock](read-retry-livelock.md).

**Fix.** The same.

**Test.** `BackendReadOverloadTest.ColdScansLeaveNeighbourItsPaidRateAndReadEachBlockOnce`. In the script the storage nodes
read 1.0 times the delivered bytes, instead of 2.1 to 2.8.
