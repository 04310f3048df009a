# A slightly old replica displaced current ones

**Found by.** An independent tester (a model) whose part was "backend". Script:
`old_disks_evict_current_replica`.

**Symptom.** Two nodes started on images that were seconds old, and the intact one 3 s later. Up to 43 of
64 blocks lacked their write, with health `ok`. One old image, or one flipped bit in a journal, did the
same beside absent devices.

**Cause.** Catch-up only pulled, so the newer blocks of the late replica never reached the others. Replay
took any bad journal entry for a torn tail.

**Fix.** Each in-sync replica merges each other holder once in each of that holder's sessions, and health
is `degraded` until it has. A replica that is evicted before a caught-up one has merged it is retained,
so its data outlives a rebuild. Replay looks for a valid successor behind a bad entry; if there is one,
the device erases its markers. The managers also [detect shorter
rollbacks](eviction-delay-widens-rollback-window.md).

**Rejected.** Not evicting until the third replica returns would stop a group after a power loss with one
dead node.

If no manager saw the lost writes, [only the writing host](k1-joint-replica-rollback.md) can tell
until the current replica has returned.

**Cost.** After a node restarts, its peers list its groups once. A start reads up to 1 MiB more of the
journal.

**Tests.** `ReplicaRollbackTest` and `CorruptJournalEntryTest`. The first version of the latter passed
without the fix: it read an overwritten block, which failed its old checksum anyway.
