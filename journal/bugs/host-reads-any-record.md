# Open: any host can read any volume's record

**Found by** reading (K57). `HostReadsNoRecordOfAVolumeThatItHasNeverServed` is an expected failure.

**Cause.** A former mirror, or the target of an abandoned copy, needs the record to free its log, and no record lists those hosts. So the managers answer every host.

**Attempt, which failed.** On commit d00c9c06, the managers cleared the names, labels and wrapped key for a host that the record does not name, in all three methods
that return one. A restore completed each such journal entry from the latest full version in its source or in any report, and otherwise named the volume after its id.
That took 56 lines, and the expected failure reached its target.

Two tests of `JointMetadataRollbackTest` then listed one refused volume too few, and another test no longer found its volume by name. A journal keeps only the latest entry of a
key, and a detached volume's record names no host. So the last full copy of a volume that is newer than the backup is overwritten, exactly where a restore needs it.

**What a fix needs.** The journal would keep the last full entry beside the redacted one, under a new format. A manager of an earlier release would still restore a
nameless record, and sizes, rates and hosts would stay readable. A list of former hosts in the record was not built: existing volumes lack it, and root leases would
soon add most hosts of a small cluster.
