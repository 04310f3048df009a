# Submitting device writes

A synced 4 KiB write is on the critical path twice. The question was which kernel interface adds the
least to it, on a disk (ext4 on virtio, `O_DIRECT`) and on tmpfs.

The program was `src/io/submission_benchmark_main.cc`, last present in commit 729c391. It alternates
the methods in four rounds of 1,500 sequential overwrites at depth 1. The machine (32 virtual cores,
Linux 6.18) and its disk were shared with builds. Figures are p50 / p99 in µs.

## Disk

| Method | One writer, load 6 | Two writers, load 6 | One writer, load 14: p50 of three runs |
|---|---|---|---|
| Blocking `pwritev2`, `RWF_DSYNC` | 122 / 249 | 163 / 332 | 188, 133, 154 |
| io_uring, `RWF_DSYNC`, polling (chosen) | 121 / 234 | 155 / 304 | 161, 133, 119 |
| The same, sleeping | 130 / 257 | 215 / 402 | 159, 154, 164 |
| io_uring, forced to a worker, polling | 185 / 4,019 | 218 / 396 | |
| io_uring, linked write and `fdatasync`, polling | 199 / 428 | 177 / 410 | |
| Linux AIO, `RWF_DSYNC`, polling | 112 / 215 | 152 / 309 | 159, 132, 124 |
| The same, sleeping | 138 / 4,053 | 210 / 387 | 221, 150, 174 |

At load 14, every method's p99 was between 1 and 7 ms.

The expectation was that io_uring hands every synced write to a worker, and that AIO would therefore
win. It does not for an `RWF_DSYNC` overwrite of written blocks: that is 60 µs faster than the forced
worker. AIO's lead in the first run did not repeat. A linked `fdatasync` always needs the worker.

Through `FileDevice` (`io_benchmark /tmp 200 device`, random offsets, load 6), a synced write took
114 / 256. At depth 64, one thread reached 102,000 reads/s, 82,000 volatile writes/s and 63,000 synced
writes/s; the disk's own limit is about 100,000. At load 27 these fell to 56,000, 32,000 and 23,000.

## tmpfs

| Method | 4 KiB, 1 thread | 4 KiB, 4 threads | 128 KiB, 1 thread | 128 KiB, 4 threads |
|---|---|---|---|---|
| io_uring, polling | 9.4 / 49 | 10.4 / 62 | | |
| Linux AIO | 2.4 / 3.1 | 5.4 / 10.7 | | |
| Inline `pwritev2` (chosen) | 1.4 / 2.2 | 5.2 / 9.2 | 16 / 39 | 70 / 142 |
| `process_vm_writev` to a shared mapping | 1.9 / 2.7 | 2.6 / 5.7 | 20 / 54 | 23 / 68 |
| `memcpy` to a shared mapping | 0.2 / 0.5 | 0.2 / 0.8 | 3.7 / 9.6 | 6.8 / 20 |

`pwritev2` holds the inode lock, which limits all shards of a file together to about 800,000 writes/s
or 8 GB/s. The mapping has no such limit, and was rejected at first:

- A kill in the middle of `memcpy` tears a sector, which the `Device` contract excludes.
- A killed process unmaps before it closes its sockets. With 1 GiB mapped, its peer saw the hangup
  after 85 ms instead of 1.5 ms, which would add to every failover.
- A truncated file raises `SIGBUS` instead of an error, and the whole file counts as resident memory.

`process_vm_writev` avoids the torn sector and the signal, but not the delay. If the inode lock appears
in a profile, one file per shard removes it without these costs.

The lock later took a quarter of the shards' time, so since commit dd39c89 a host maps a cache device
that is on tmpfs (`should_map_tmpfs`), with the first two costs above; a signal handler turns the
third into a failed device. `host-threads.md` has the gain. Storage nodes still use `pwritev2`.

One call copies about 64 KiB at most (128 KiB before `transport-tuning.md`),
and a larger operation continues in later slices. This bounds the
time for which a bulk write blocks the loop and the lock. Its effect was not measured separately.
Through `FileDevice`, one thread does 270,000 to 680,000 scattered 4 KiB operations per second.

## The floor

`run_floor_probe` was run three times at load 19 to 27, which is too noisy for a reference. On tmpfs its
p50 was 33 to 43 with polling and 47 to 129 with sleeping threads. On disk it was 357 to 1,483 and 539
to 1,108, with a p99 of 5 to 15 ms. Always measure it beside the figure that it is compared with.
