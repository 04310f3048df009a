# A power loss during destage could tear a block on every replica

**Found by.** It was known from the project's documents and history.

**Symptom.** If both logs of the volume were lost too, nothing repeated the write, and `volume salvage`
listed the block as unreadable.

**Cause.** Every replica [overwrote data in place](../decisions/interrupted-storage-writes.md) before it journaled the checksum.

| Attempt | Result |
|---|---|
| Every replica journals its data (commit 86fe9ab) | Each byte is written twice. 14 of 36 rate tests failed, with windows down to 0.12 |
| One replica gets a write only after another has synced it (commit c7f5823) | Destage takes twice as long. Three rate tests failed |
| The same, with a stable choice of that replica and with forwarding | Twelve rate and throughput tests failed, and a full node was not reported. The cause is latency and not capacity: devices stayed idle, and writers on slow syncs got 0.64 |
| One replica of each chunk overwrites through a buffer | Kept |

**Fix.** A hash selects one in-sync replica for each chunk. It writes the blocks that it is about to overwrite to a
buffer, in the round's existing first phase, and in place only after the journal entry. The next round's sync
covers those writes, so there is no third sync, and a start restores only the blocks of the last entry. The two buffers
are the last quarters of the journal's halves, so old devices need no new region, and data causes no checkpoint.

**Cost.** An overwrite writes four copies instead of three, the fourth sequentially. That is 8% more device operations at 4 KiB,
and a quarter less bandwidth for large overwrites. First writes and rebuilds are unchanged. The journal is a quarter smaller, and
the device format has version 3. These figures are arithmetic; real disks were not measured.

Three rate tests derive the devices' speed from three operations for each write, and missed by 2 to 4%. They now count 3.25.
Over 12 seeds each, they missed in 3 of 36 runs before the fix, in 31 with it, and in none with the new count.

`MoveUnderLoadTest` then failed in 4 of 12 seeds, even with faster devices. After its sudden fall in capacity, the floor divisor rose
to 3 instead of 1.6 and the budgets filled. A write backlog that is draining now lowers no floor, as one of reads did not, and one of 16 seeds
misses, with 0.895. Requiring the backlog to last 0.3 s worked too, but lowered writers on slow syncs to 0.84.

**Limits.** If the selected replica's device is lost in the same power loss, the other two may be torn. Later fixes cover
[handoffs](handoff-tears-every-replica.md) and [full file systems](full-file-systems-tear-every-replica.md).

**Tests.** `TornBlockTest` and `ChunkStoreTest.CrashDamagesNoBlockOfProtectedUpdates`, which also opens journals of version 2.
