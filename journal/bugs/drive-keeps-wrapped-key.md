# A drive kept a deleted volume's wrapped key

**Found by** reading (K16); `DrivesKeepNoWrappedKeyOfADeletedVolume` was an expected failure.

**Cause.** Every version of a root is a frame of the drive's metadata log. A later generation overwrites only as many pages as it uses itself, so an idle drive
kept those frames for good.

**Fix.** After each pass, the scrub already starts a new generation. Idle rounds now also overwrite the pages of the earlier ones, in both halves. That repairs
stored drives too, and erases the wrappings from before a rotation. An erased page still looks like a page of the log, so an erasure that a crash has
interrupted is completed by the next.

**Rejected.** A discard would free the pages of a sparse file that a checkpoint needs on a full file system. An erasure after each deletion would rewrite up to
gigabytes of metadata for each volume.

**Tests.** That one, which now waits for a scrub, and `RewriteErasesADeletedRecordAlthoughACrashInterruptedTheFirst`, which failed without the erasure.

**Cost.** Twice in each `scrub_interval`, a drive reads the used part of its log and overwrites what is obsolete, 128 KiB at a time. It takes 1% of the time, and a commit waits for at most one slice. With a quarter of the time, it halved the reported capacity of a saturated drive.

**Open.** The key stays until that pass, and also in etcd's file, the nodes' journals and metadata backups, so only a rotation ends its use. Plaintext from
before `volume encrypt` stays in freed space and in the read caches. No record lists the hosts that once cached or mirrored a volume, or the pages that it used.
