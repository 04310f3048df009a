# Unused read-ahead consumed a guest's paid rate

An independent tester (a model) found it in its part `stress`. The script is `read_ahead_consumes_paid_rate`. A guest that
read 8 KiB of every 256 KiB after a sequential start got a tenth of its rate.

**Cause.** Any read within 1 MiB continued the stream, and read-ahead fetched all gaps.

**Fix.** A stream counts the blocks that it skips and does not return to. It gets no read-ahead while they exceed a sixteenth
of those that it reads by 1 MiB.

**Test.** `TenantRateTest.SparseReaderKeepsItsRateAfterASequentialStart`.

**Limit.** Read-ahead is still charged to the volume, including that beyond the end of a stream.
