# A shard repeated a refused device operation without a delay

A model found it by reading the kernel's source. It has no script.

**Cause.** `EAGAIN` and `ECANCELED` mean that io_uring did not start the operation, for example at the limit of threads. The
completion handler submitted it again at once.

**Fix.** From the second refusal on, a timeout precedes the next submission. It doubles from 100 µs to 13 ms.

**Test.** `TransferTest.RepeatedRefusalsDelayTheNextSubmission` checks the computed delays. It still passes if
`file_device.cc` ignores them, so no test covers the timeout before the submission.
