# A backup failed when its relay's export ended

**Found by** an independent tester (a model) of the operator's tools, with `ended_relay_fails_backup.py`. A drain of the relay host, or the end of another transfer of the snapshot, failed it with "does not hold the lease".

**Cause.** The export's record ends before the host drops the export. A read in between is denied, and the command reopens its transfer only after `kUnavailable`, `kTimeout` and `kFenced`.

**Fix.** The host answers such a denial with `kUnavailable`. `OpenTransfer` then finds a host, or reports a deleted snapshot.

**Test.** `DenialOfTheHostsAccessIsUnavailableAndALossIsNot` failed before. The script shows the race only in some attempts.

**Cost.** With `--host`, a host whose access stays denied fails the command only at `--timeout`.
