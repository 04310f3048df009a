# Health alternated between ok and degraded while a mirror's log hung

It was a lead of an independent tester (a model), and has no script. A temporary fault in the simulator reproduced it: every read of a mirror's records hung, while its
checkpoints stayed readable. After the scrub had found that, health was `ok` for 15 of the next 20 s, although the records had one readable copy.

**Cause.** A rewrite cleared the record's damage mark. The read that verifies it then hung for 10 s, and the repair timed out after 2 s. The next inspection saw an intact record.

**Fix.** The copy reports the record as damaged until that read ends, and refuses another rewrite of it meanwhile. In the same run, health no longer returned to `ok`.

**Test.** `CopyServiceTest.RewrittenRecordIsReportedAsDamagedUntilItIsReadBack`.

**Cost.** The holder repeats the refused repair every 100 ms while the read hangs.
