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
| Keep the overwritten blocks in a file | An outdated file would drop later writes |

**Limit.** The write still takes effect twice over an overwrite of part of a block, one that preceded the host's last start, or one that is itself repeated. The second needs
two ends of the host before the frontend returns, or a request above 256 KiB that was overwritten while in flight. No acknowledged write is lost to an older acknowledged one.

**Test.** `RepeatedGuestWriteTest`. Its case `DoesNotUndoAnOverwriteThatPrecededTheRestart` is an expected failure.

**Cost.** Up to 3 MiB for a volume until its frontend returns, and one branch for each write.
