# A repeated vhost-user write took effect twice (partly fixed)

**Found by** independent testers (models) of the core, as checker violations in two random runs: `record_random_faults.py 108 150 heavy fuse` and
`7702 200 wide admin hostfaults`. Seed 108 did not repeat. `lead_repeated_vhost_write.py` produces the same shape every time, also on 094c9aa8.

**Cause.** The host ends while a write is in the log but unanswered. Recovery keeps it, another client overwrites the block, and the frontend's
reconnection submits the write again. Reads can see the first write, the second, and the first again. This is the likely cause of both histories, and not a proven one.

**Fix.** From its start until a second after the frontend's first request, a host records the whole blocks that writes overwrite (`OverwriteTracker`). A repeated write omits
them, after it has waited for the unfinished ones. It began before the host started, so it may be ordered just before those writes, whether or not it had taken effect.
That needs no knowledge of the log, and no format changes. The first version stopped recording at the first request, and the script still failed:
its frontend enables one ring before it starts the next.

| Rejected on paper | Why |
|---|---|
| An id of the request in its log record | The mirror may destage and trim the record before the frontend returns |
| The record's epoch and sequence in the inflight region | It needs every past seal, and a sealed tail can still be dropped. A mistake acknowledges a lost write |
| Other clients wait for the frontend | A paused QEMU does not reconnect |

**An overwrite that is itself repeated**, from another queue, could be undone for good. The fetch counter now orders all queues of a device, and a repeated write omits the blocks that one with a higher
counter has written (`DoesNotUndoALaterWriteThatIsRepeatedFirst`). An earlier release's counter orders only its own queue, so it counts as zero
(`CounterOfAnEarlierReleaseDoesNotOrderTheRings`, which fails without that rule).

**Repeated in their original order**, the first write's data was visible until the second. The proposal was to omit the blocks that a later repeated write covers. Taken literally, that drops a write:
the later one may not have taken effect yet, and may fail. So the first waits for the result of the second instead, and then the existing rule applies (`RepetitionOrder`).

- The range of a request is known only once its ring is enabled. So repeated writes wait until each ring with entries in the inflight region is fetched, until a ring stops, or for the 1 to 2 s of the tracking.
- They wait without a budget, because three overlapping writes of 32 MiB would deadlock on it (`OverlappingWritesDoNotDeadlockOnTheBudget`).
- Two session tests expected the original order of completions, which virtio does not promise. They now expect the new one, and the same final data.

**An overwrite of part of a block** was undone. The proposal was to compare the block at the repetition, if it had exactly one overwrite. The comparison is valid because it shows the block as it was just before that overwrite,
so the host now makes it then: it reads the block after its first partial overwrite, before the acknowledgement, and keeps a hash of the unchanged bytes of each sector. A repeated write with those bytes would have changed nothing
just before that overwrite, so it omits the block. Any other has not taken effect, and is written. That covers any number of later overwrites, and the repetition needs no read. The read counts only if no other modification of the block
was unfinished from the overwrite's submission until the read's end (`WriteIsNotLostToAnOverwriteThatPrecedesTheRead*`).

`RepeatedWriteTakesEffectOnceInEachBlockAfterAnyOverwrites` searches a linearization for 2,000 random histories. It fails if the host always omits such a block, and if it never does.
On real processes, `repeated_write_fuzz.py` with one crash in each round failed in its second round on 38b6b234, and then passed 29 rounds with 3,243 overwritten blocks.
`partial_overwrites_drop_repeated_write.py` and `overlapping_repeat_fuzz.py` pass.

**Two attempts that failed.** Both are in commit 07eba45d and passed their tests. An independent tester (a model) then made each drop a write, which is worse than repeating it, so they were reverted.

| The overwrite | Attempt | Failure |
|---|---|---|
| Covers part of a block | Track bytes, and omit the block if its other bytes have the write's data | `partial_overwrites_drop_repeated_write.py`: two overwrites together cover the block, with a read between them. Nothing then shows whether the write took effect (`IsNotLostToTwoOverwritesThatTogetherCoverABlock`) |
| Was served by an earlier process | Keep the ranges in a file that is valid until the frontend record changes | `stale_overwrite_file_drops_write.py`: in a read-only directory neither file changes, and the outdated ranges drop a later write. A crash during the repetition also lost them (`crash_during_repeat_undoes_overwrite.py`) |

**Limit.** The write still takes effect twice over an overwrite that preceded the host's last start (the expected failures `DoesNotUndoAnOverwriteThatPrecededThe*`).
By reading, it also does over partial overwrites of one block that were unfinished together, and over an earlier fetched large write that it had passed. No acknowledged write is lost to an older acknowledged one.
An independent tester (a model) then saw a repeat in 3 of 408 kills of a host under overlapping partial writes, and in none of 301 with whole blocks. It did not confirm the cause.

Holding back each modification until the overlapping vhost-user writes are in the used ring would close the case of an overwrite in flight. It was rejected on paper: every write would need an overlap search,
and a held NBD request either blocks its connection's discards in a full cluster, or needs a second queue with the ordering and cancellation of the volume's own.

**Cost.** Until its frontend returns, up to 8 MiB for a volume and one read for each block that is first written in part. Otherwise one branch for each write, and one more store to the inflight region for each request.
