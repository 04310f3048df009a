# A backup of the metadata could be too large to restore

Found by a model, by arithmetic: five million snapshots with names of 64 characters take 1.3 GB. With names of 21 characters the backup has 835 MiB.

**Cause.** The file was one gRPC message. Clients receive any size, but a manager accepts 1 GiB. At 2 GiB, Protobuf could not have encoded the file's one frame either.

**Fix.** `BackupMetadataStream` and `RestoreMetadataStream` carry parts of 1 MiB, up to 8 GiB. They only transport the file, so the role, the revocations and the audit lines are checked
and written by the same code as for the unary methods, which remain. The role is also checked before the first part. The command line uses the unary methods if a manager lacks the streams.

A file of up to 1 GiB is still one frame, so 38b6b234 restores every backup that it could have restored before, and nothing depends on the cluster version. A larger file has more frames. Only
the last has the position and `is_complete`, so no release takes a truncated file for a whole one. The manager encodes in slices, from a copy that shares the replica's entries.

**Wrong guess.** The end of the request stream could end the upload. gRPC reports a cancellation in the same way, so a call that was cancelled before its first part would have restored
without the backup. A last message with the options ends it instead.

**Rejected.** Frames of 64 MiB: they need less memory, but 38b6b234 could not restore the backup of 150,000 volumes. Unary calls for pages: the manager would keep sessions.

**Tests.** `BackupAboveTheMessageLimitIsReceivedAndRestored` passes a proxy that limits messages to 2 MiB, and fails with the unary method. `BackupFileTest` removes and repeats each frame.
No backup above 1 GiB was run with real processes.

**Cost.** The client and the manager still hold the whole file in memory.
