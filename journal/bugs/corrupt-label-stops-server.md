# One drive with corrupt labels kept its whole server from starting

**Found by.** An independent tester (a model) of the stripes. Script: `corrupt_label_stops_whole_server`.

**Symptom.** After the first 64 KiB of one of three drives were overwritten, the process exited at its next start. A drive that had shrunk did the same.

**Cause.** Only a cache device's structures were recognized behind corrupt labels. Anything else counted as another program's data, which is an error of the configuration.

**Fix.** Such a drive has failed: it is not written, `status` names it, and the others serve. Recognizing the drive's superblock would have left the same bug for 128 KiB of damage.

**Test.** `test_server_runs_without_drives_that_lost_their_label_or_shrank`.
