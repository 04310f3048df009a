# An emulated NVMe drive for the host's benchmarks

The headline was measured on a mapped tmpfs file. There a small write is a `memcpy` that completes inside the call, so the
log's asynchronous commits and the read cache's fills, which production runs, are not timed. No NVMe drive is available.

| Stand-in | A 4 KiB write at depth 1 | Why not |
|---|---|---|
| tmpfs through io_uring; a loop device | 63 to 66 µs | Four times a drive's latency, and kernel workers take cores |
| `ThrottledDevice` with a delay | A timer | The shard still does the copy, and timers are too coarse |
| A thread that calls `pwritev` | | Sectors stay atomic, but one thread must copy over 2 GB/s through system calls. Not tried |
| **A thread that copies through the mapping** | 15 µs and 4 µs of CPU, by construction | Chosen |

One drive serves all shards of a host, so they share its 2,700 MB/s and its buffer; the prototype had one for each shard.
`FileDevice` runs its io_uring path, with aligned buffers and atomic sectors, and only the submission goes elsewhere.

What it does not show: garbage collection in the drive, reads that wait behind writes, interrupts, and io_uring's own cost,
which is charged as a constant. A shard polls while an operation is outstanding, which overstates the CPU time at low rates.
A kill can tear a sector, so it is for benchmarks only. Storage nodes do not use it: eleven more polling threads do not fit 32 cores.
