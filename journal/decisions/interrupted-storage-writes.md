# Interrupted storage writes

Storage nodes write data in place, sync it, and then journal its checksums. A crash in between leaves
new or torn bytes under the old version and checksum. That had two consequences. One replica now
[protects each chunk](../bugs/torn-block-on-every-replica.md).

## False reports of corruption

**Problem.** Storage nodes logged `has a bad block` after a kill and restart, and
`TwinblkChecksumErrors` fired for a healthy device. To reproduce it, we killed nodes 0.6 s into the
destage of 512 scattered overwrites, on devices modelled at 300 IOPS:

| Killed, two runs each | Before: warnings | Before: `checksum_errors_total` | After: both |
|---|---|---|---|
| One of three nodes | 0, 1 | 0, 2 | 0, 0 |
| All three | 3, 1 | 8, 3 | 0, 0 |

Two of the four later runs logged a possibly interrupted write instead. The scrub starts with the process, so it can read
the block before catch-up or the host replaces it. The counter exceeded the warnings because each
repair attempt read the block again. Every run read back the right data.

**Why it is harmless.** The round was not acknowledged, so the write is still in the log (I13), and the
host serves the block from there (I10). The host repeats the batch, or the next lease holder writes
the block again (I15). Until then the replica returns an error for it, never the bytes (I17).
`ChunkStoreTest.CrashDamagesOnlyBlocksOfUnfinishedUpdates` shows that no other block is affected.

**Options.** Only the last was built.

| Option | Assessment |
|---|---|
| Journal the round's intent before its data | Exact, but a third sync in each round of two, for the sake of a log line |
| Write data out of place | Exact, and it would also prevent torn blocks. It needs an allocator for blocks instead of chunks, and a new format |
| Delay the scrub after a restart | Catch-up also reads the block, and a node that restarts often would never scrub |
| Count a block if its repair brings the same version | Wrong when all replicas crash: one that had not started the round supplies the old version before the host retries |
| Decide later, by whether the block got a newer version | No I/O on the write path and no format change |

`BadBlockReporter` remembers the bad blocks that a store finds in the 5 minutes after it opens with
data. Repair starts at once, as before. When the period ends, a block that still has its version is
logged and counted. Read errors, and more blocks than two rounds hold, are reported at once. A chunk
that already awaits repair is not counted again.

**Cost.** Real corruption in that period is reported up to 5 minutes late, and not at all if the guest
overwrites the block first or the node restarts again. An interrupted write is still counted if no
host repeats it within the period.

## Salvage stopped at a torn block

**Problem.** If the block is torn on every replica and both logs are lost, nothing repeats the write.
Salvage failed at that block on every attempt, so one block cost the whole volume.

**Options for the block's contents.**

| Option | Assessment |
|---|---|
| Copy the bytes that fail their checksum | They are often the complete new write, but nothing tells that from a torn one, and they would get a valid checksum |
| Store a block that fails reads until it is overwritten | The guest would notice it. But a backup, `qemu-img convert` or `image create` of the copy would stop there as salvage did, and replicas would need a third block state that repair ignores |
| Store zeroes and record the ranges | Chosen. The copy is already declared to lack writes, and the source stays unchanged |

A batch that fails is read again in 16 parts, recursively, down to single blocks. The ranges are in
the name record, so `volume show` prints them after the source is deleted. They are committed with
the step to the next batch: a resumed salvage repeats its batch and may get another result for it.
Every batch rewrites the record, so it holds at most 4,096 ranges, about what one round can tear on a
shard. Beyond that the nearest are joined, and the byte count stays exact.
