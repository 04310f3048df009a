# Live migration: the handover, the return and the hot set

The pause at switchover had to stay under 20 ms with 4 GiB dirty, and the destination had to reach 90%
of the source's hit ratio in its first second. The design had been checked only on paper. The current
figures are in [docs/guide/migration.md](../../docs/guide/migration.md).

## The move: one call and one transaction

| Option | Steps in the pause | Result |
|---|---|---|
| A forced attach | Three transactions (attach, acquire, seal), a fence, and loading the index | 126 to 260 ms with almost nothing dirty, on a busy machine and including the start of the command |
| The same with the index sent ahead | Three transactions and a fence | Not built. One transaction takes 3 ms with etcd on tmpfs and 4.5 ms on the disk, and 3,000 simultaneous moves queue for each |
| **Handover** | The source releases, then one transaction moves the attachment and the lease, seals and opens | Median 5.7 ms with nothing dirty on tmpfs, and 8 to 10 ms with 4 GiB on the disk |

The handover needs no fence. The source seals as any live owner does, at its last acknowledged record
(I7, I8); it merely lets the destination send the transaction. The compare-and-swap on the epoch that
the source returned makes a delayed transaction harmless once the source has taken its lease back. The
placement map is read in parallel with the transaction, which I16 allows because the source has stopped
destaging. The mirror is chosen and connected beforehand. The release takes 0.3 ms at any amount of
dirty data.

Making the destination a copy of the source's open fragment beforehand was considered. It would make
dirty reads local, but costs the source a seal and a copy of its whole log, for data that is normally
destaged within 200 ms. The destination gets the local copy of the *next* fragment instead.

The worst pauses with 4 GiB dirty, 19 to 37 ms, are not explained. In the run with 29 ms, 26 ms lay
outside the transaction. The suspects are synced writes to a sparse file on a shared disk, and a host
that frees the million-record index of its previous lease in one step. With that index freed in slices,
one run of 50 moves had a median of 5.5 ms and a worst pause of 17.0 ms. The machine was also much less
busy, so the run does not show which of the two helped.

## The return is decided by a seal

The design had the source fence the destination and then look for records. With the lease protocol as
built that fails twice. The attached host takes its lease back at once, so the two hosts would fight.
And a zombie source's write would cost a healthy destination its lease and its cache.

So the source only marks the migration `RETURNING`. No further fragment of the destination opens, and
*whoever* seals the open one decides in the same transaction: a record completes the migration, and an
empty fragment returns the volume. A live destination does it itself, and a dead one's mirror does it in
its ordinary takeover. That needed no new recovery code.

Completing the migration in the move's own transaction whenever a write triggers it would save a later
transaction. It was rejected because the volume could then not return from a destination that died
before it logged anything.

## Holes in the design

| Hole | Fix |
|---|---|
| An export ended with its attachment generation, so a move or a return would have failed the guest | An export has an id of its own, which survives both |
| After a cancel that follows a commit, an NBD source that only reads would hang or fail | The host without the attachment always forwards reads, in either direction |
| "Invalidate the hot set by the later records": those may be trimmed before the destination asks | The source retains their headers. After a gap the destination drops everything |
| Invalidation alone removes exactly the hottest blocks of a volume that writes | Overwritten blocks are sent again |
| The read cache follows the backend, so its copy of a dirty block is old | The source sends committed contents. The destination's dirty index shadows them until destage |
| The old QEMU flushes when it exits, and without a socket waits 60 s for it | An ended export stays until its clients leave |
| A clone's hot blocks are in the image's cache, not its own | The source names those that the guest reads, and the destination prefetches them |

Writes are never forwarded, so the duplicate suppression of the first I11 is still unnecessary.

## What QEMU 7.2 did

A vhost-user destination whose host restarted while QEMU waited for the migration hung on resuming:
`Failed to set msg fds`, with the device never started. The first guess was the host's restart path.
But the volume was served, and QEMU had not handled the disconnect of a device that was not running. It
resembles the lost reconnect that upstream fixed in 8.2; a newer QEMU was not tried. The test cancels
such a migration and requires that the guest survives on the source.

## Mutations

Each was run against 500 random seeds. The unmodified code passed 20,000.

| Mutation | Failing seeds | Directed tests that fail |
|---|---|---|
| Later records do not invalidate the hot set | 32 | `RecordThatIsTrimmedBefore...`, `DestinationHitsBlocks...` |
| A gap in the headers keeps the hot set | 25 | The same two |
| A write leaves its block in the batch that waits to be sent | 8 | None |
| The cache's copy of a dirty block is sent | 46 | None |
| The source keeps serving after its release | 73 | `SourceResumesIfDestinationDiesAfterRelease` |
| The volume returns although the destination wrote | 109 | `SourceIsRefusedRightAfterWriteOfDestination` |
| The handover ignores the epoch | 0 | `DelayedHandoverDoesNotSealBeforeLaterWritesOfSource` |

The history checker has a rule for migration, since a source that writes after the destination can
still be linearizable: a write that takes effect fences every session that wrote before it.

## A wrong guess in the benchmark

To keep 4 GiB dirty through many migrations, the backend was first limited to 4 MB/s. The managers then
evicted storage nodes as slow and the fill stalled. The benchmark now pauses the storage nodes, so its
dirty case includes the first destage round's reads but no backend traffic.
