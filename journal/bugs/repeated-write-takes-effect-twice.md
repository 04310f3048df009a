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

**Three more cases**, which a developer (a model) had left as limits:

| The overwrite | Fix | Test |
|---|---|---|
| Covers part of a block | The tracker records bytes. The repeated write reads such a block, and omits it if the other bytes have its data. Otherwise it has not taken effect there, and is written whole, so the block stays atomic | `DoesNotUndoAPartialOverwrite`, `TakesEffectOnceInEachBlockAfterRandomOverwrites` |
| Was served by an earlier process, while the frontend was absent | The ranges are kept in [a file](../../docs/reference/formats/inflight-region.md#the-overwrite-file). That was rejected at first, because an outdated file would drop later writes. It is tied to the frontend record, which every release stores before it fetches a request | `DoesNotUndoAnOverwriteThatPrecededTheRestart`, `IsNotLostToAnOutdatedOverwriteFile` |
| Is itself repeated, from another queue | The fetch counter orders all queues of a device, and a repeated write omits what one with a higher counter has written | `DoesNotUndoALaterWriteThatIsRepeatedFirst` |

**Limit.** The write still takes effect twice if its overwrite took effect while it was in flight, in the same process (`DoesNotUndoAnOverwriteThatPrecededTheCrash`, an expected failure).
If that overwrite is repeated too, and later, the first write's data is visible until then. An overwrite is also unknown if the host ends before it is acknowledged, or a second time
between the frontend's return and the repetition. No acknowledged write is lost to an older acknowledged one.

Holding back each modification until the overlapping vhost-user writes are in the used ring would close the first case. It was rejected on paper: every write would need an overlap search,
and a held NBD request either blocks its connection's discards in a full cluster, or needs a second queue with the ordering and cancellation of the volume's own.

**Cost.** Up to 4 MiB of memory and a file of 1 MiB for a volume until its frontend returns, with one unsynced file write for each write of a new range. One branch for each write, and
one more store to the inflight region for each request.
