# A restore repeated a generation and reused volume ids

**Found by** an independent tester (a model; part: upgrade), with `second_restore_reuses_volume_ids`. After a second
loss of etcd without the state directories, a new volume got the id, root and key of an existing one, read its data, and
destroyed another by its deletion.

**Cause.** Only the backup and the journals told which generations had been used.

**Fix.** Each storage shard reports the highest generation in the volume ids, fence epochs and group versions on its
drives, and the restore also reads the ids and epochs of the write logs. Since all such drives may be absent, a refusing
restore also starts its ids at a random offset below 2^29.

The table version, which the report proposed, is not stored on a drive, and a group's version changes only with the
group. A check for an existing root in `complete_root_creation` was not added: it would see only one root group.

**Cost.** A refusing generation has at least 2^29 ids instead of 2^30.

**Test.** `JournalLossTest.RestoreDoesNotRepeatAGenerationThatOnlyTheDrivesShow`.
