# Chunk store: data in place, metadata in a journal

## Problem

Destage sends tens of thousands of scattered small extents a second. Each needs a new version and
checksum beside its data, and small writes and syncs are what a disk has least of. A crash must not
damage anything that the interrupted batch did not write.

## Options

These were compared by counting operations; only the last was built.

| Option | Device writes for one extent | Against |
|---|---|---|
| Metadata in RocksDB | 1, plus its log and compaction | It needs a file system, threads and a simulated twin |
| Block tables written in place | 2 | It doubles the scarce operation |
| Redirect on write | Less than 1 | A map entry for each 4 KiB block, and garbage collection |
| Data and journal under one sync | 1 | The journal can land without the data. The version then compares equal with the peers while the block is bad |
| Data, sync, then a journal entry (chosen) | 1, plus a share of the journal write and of a later table write | Two syncs for each group |

One loop commits everything that is queued, so the two syncs are shared by up to about 600 chunks.
Rounds do not overlap. That makes the barrier for catch-up an empty update, and leaves the device idle
only during the journal write. The checkpoint needs no snapshot: memory holds only journaled changes,
so a table may be written at any time and replay corrects it.

A chunk's digest for catch-up is also the checksum of its table. It catches a stale or misdirected
table, which a checksum inside the table would not.

## Measurements

A local cluster of four storage nodes with two shards each, with TLS. A throwaway client called
`BackendVolume` directly: 30 volumes of 128 MiB, each writing a batch of uniformly scattered extents
of 4 to 16 KiB every 100 ms. The 32-core machine was busy with other work at a load average of 55 to
90, so these are lower bounds and the latencies mean little.

| Medium | Offered | Achieved |
|---|---|---|
| tmpfs | One client, 25,000 extents/s | 24,800 and 22,700 extents/s (254 and 232 MB/s) |
| tmpfs | Three clients, each also reading 3,333 blocks/s | 28,700 extents/s in total while the files were growing, then 44,200 |
| One shared disk for all nodes | One client, also reading 3,333 blocks/s | 10,200 to 11,300 extents/s, times three replicas |
| tmpfs | Zero 500 GiB; then map its allocation | 394 ms; 125 ms |

A storage node used about 20 µs of CPU for each extent: 46% in the kernel, 17% in TLS and 19% in this
code and RPC. The client used 32 µs for each extent and its three copies, of which about 7% was this
code. The rest was TLS, copying and TCP, so only replication between the storage nodes would reduce
it much.
