# Discards: zero ranges instead of a record for each chunk

## Problem

A discarded chunk kept a record with its version for ever (I14), and a partly discarded one a block
table too. An 8 TiB volume has 2,097,152 chunks, and a shard at most 4,194,304 records beyond those
for its tables. So `mkfs` on three empty volumes of 8 TiB filled four nodes of 1 TiB, with 0 bytes
allocated and no warning, and every tenant's writes stopped.

## Options

These were compared by reasoning; only the last was built.

| Option | Against |
|---|---|
| The host skips discards of chunks that have no data | Chunks that held data keep their records, clones gain nothing, and an unfinished earlier write can still arrive |
| Drop the records, and keep one floor version for a volume in a group | A missing record then means "discarded". A replica that lost a record without noticing would erase the chunk on its peers, where today they repair it. Clones still need the set of chunks |
| Ranges with their exact versions | Each destage round has another version: 512 ranges in each group for 8 TiB, and one for each chunk if a guest discards slowly |
| The host widens a discard over the chunks that it finds empty | A query for each batch. An earlier holder's write can complete between the query and the discard |
| Ranges that a caught-up replica joins (chosen) | The argument below |

Ranges belong to a group, so that digests, catch-up, group moves and access control stay as they are.
Ranges for a whole shard would save more with 16,384 groups, where a 500 GB volume has only eight
chunks in each, but would need their own replication.

## Why joining is safe

Joining states that every chunk of the run is zero at the run's highest version V. A holder has one
batch in flight, so once V has started, every earlier batch has completed or was abandoned.

- A replica that is in sync and caught up holds the completed ones. It checks that its map is as new as
  the write's. The background pass has no such write, and a copied version proves nothing to a replica
  that does not know of its eviction, so it reads the map linearizably after it has listed the records.
- The blocks of an abandoned batch are still in the log, and are written again with a higher version.
  A range refuses a lower epoch with `kFenced`, so an earlier holder cannot take that for success.
  If the replica is evicted first, that write can still complete on the others. Its trim is then refused
  by the fenced copy of the log, which now also holds after that copy has restarted.
- Batch V itself may still bring data for a chunk of the run. So data wins over a zero version that
  equals its own. The first idea, joining only up to the previous batch, left the last batch of every
  group uncompacted.

A range over unwritten chunks would hide a clone's image. Each write therefore states the image's size,
and without it a run contains only chunks that were zeroed as a whole.

## Details that mattered

- A range's key is its last chunk, and sorts after the volume's chunks. Compaction then only moves
  state to higher keys, and a catch-up that lists page by page misses nothing.
- A compaction follows every 256 discarded chunks in the commit queue, so there is no backlog for a
  background task to fall behind on.
- Full devices of format version 1 may differ after a refused batch, and could then neither catch up
  nor compact. Catch-up may now use the unneeded part of the markers' reserve, a range takes the index
  of a record that it replaces, and any replica may join records of one version.

## The file system as a pool

`ENOSPC` under a sparse file failed the device. Allocating each slot in advance would cost 4 MiB for
one block, and aborting a round would leave its overwritten blocks torn. So a round first asks the file
system for its free space and refuses new blocks within a margin, as for a full device. A write that
still gets `ENOSPC` is repeated, outside the scheduler's queue so that reads continue. A failed sync
still fails the device. Fullness is the file's share of what it could use, not the file system's own
percentage, which would keep an empty node on a well-used disk out of the placement.

## Result

Three volumes of 8 TiB on four nodes of 1 TiB are discarded and destaged in 11 to 13 s each on a busy
machine, and each node then uses 13 to 15 MiB of memory. In the simulator, 20,000 chunks discarded in
200 batches leave one record in each group.
