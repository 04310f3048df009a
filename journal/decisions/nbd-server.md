# The NBD server

## Writes of a closed connection (I11)

Backpressure leaves requests unread in a socket. If the client gives up, reconnects, resends a write
and then overwrites the block, the old copy could be submitted last. `BlockVolume` applies
modifications in call order, so only the order of submission matters.

| Option | Fault |
|---|---|
| Drop the unread requests of every closed connection | A client that sends writes and `DISC` and then shuts down its side loses requests that the specification says must finish |
| Make the new connection wait without limit | A half-closed client that reads no replies blocks the volume forever |
| Test every other connection before each write | One `poll()` per connection and write |
| Chosen: a new connection waits up to 2 s and then drops the rest; any request also drops closed connections that are blocked by backpressure | A blocked, half-closed client can lose unacknowledged requests if another connection is active |

The second rule is for multi-connection clients, which resend on a connection that is already open.
It costs one integer comparison while no connection is blocked. Tests of `NbdServerTest` with a rule
removed:

| Removed | Failing tests |
|---|---|
| The wait | `NewConnectionWaitsForUnreadWritesOfClosedConnection` |
| The drop | `UnreadWriteDoesNotOverwriteOneFromAnotherOpenConnection` |
| Both | Those two and `UnreadWritesOfClosedConnectionAreDroppedInLongStall` |

## Other decisions

- `NO_HOLE` is an ordinary write-zeroes. The flag exists so that later writes cannot fail for lack of
  space, and writing real zeroes to a log would not reserve any.
- QEMU asks for one extent of a range of up to 2 GiB, once per extent. Searching the whole range
  would be quadratic, so the search starts small and grows 32-fold. It started at 4 MiB until
  [partial-writes.md](partial-writes.md).
- Connections past the limit are closed instead of left waiting, so that the client fails at once.

## Cost

All figures are from a shared AMD EPYC VM with other work running.

`build/release/protocol_benchmark` takes 421, 427 and 507 ns per 4 KiB write (load average 10). That
includes the payload copy and an in-memory volume, and excludes the kernel.

The first runs took 1,781 to 2,089 ns, and the server was the wrong suspect: `perf` showed most of
the time in the test volume. With g++ 12, `std::ranges::copy` from `const std::byte` copies one byte
at a time. `std::copy_n` calls `memmove`; that change alone gave the figures above.

Over a Unix socket, `protocol_benchmark SOCKET` alternated with `nbdkit memory 1G` at a load average
of about 25, so only the ratio is meaningful:

```
fio --name=w --ioengine=nbd --uri=URI --rw=randwrite --bs=4k --iodepth=DEPTH --size=64M \
    --time_based --runtime=2
```

| Depth | This server, IOPS | nbdkit 1.32, IOPS |
|---|---|---|
| 1 | 6,684; 8,403; 8,273 | 4,941; 6,467; 7,069 |
| 16 | 65,239; 67,628; 64,601 | 37,955; 43,368; 35,967 |

At a load average of 10 this server reached 13,252 to 14,005 and 102,076 to 111,680 IOPS.

## The full host over NBD

The target was a 4 KiB write p99 of 400 µs on four cores, and it was **missed**. A temporary tracer on Zen 3 timed
each piece of work on the shards, which serve 16,000 requests a second each:

| Work | p50 of a piece, µs | % of a shard's core |
|---|---|---|
| Receiving small requests | 6.5 to 9.2 | 9 to 13 |
| Sending small replies | 2.5 to 2.8 | 5 |
| Both for large payloads, in slices of up to 63 KiB | 10 to 18 | 2 |
| For comparison: a TLS receive over TCP, with its decryption | 2.2 to 4.2 | 8 to 11 |

That is one `recv` and one `send` for each request, since only 8% more receives than replies were counted. The
time is in the kernel: libnbd, like QEMU, sends a write's header and payload separately, and the server frees two
socket buffers that another core has just written. The shards are then idle for only 5 to 20% of the time. Their
queueing makes the tail, also for volumes whose own socket is almost always empty.

Variants were switched within one run, in intervals of 2 s (run A) and of 1 s (run B, on a later version and a
noisier machine). The table has the p99 in µs of each interval, without those above 5 ms, which had a backlog
or followed one. The medians are over all five intervals.

| Variant | All volumes | The busiest volume |
|---|---|---|
| A: large payloads are background work | 1,090, 1,270 | 1,122, 1,212 |
| A: they precede it (kept) | 659, 2,327 | 457, 1,794 |
| A: and a send buffer of 2 MiB | 598, 897, 1,204 | 754, 942, 1,065 |
| A: and slices of 32 KiB | 1,057, 1,221 | 897, 1,044 |
| B: background work | 1,491, 1,565 | Median 1,851 |
| B: they precede it, with the larger buffer | 668, 1,393, 2,474 | Median 1,294 |
| B: background work, and requests are read after older work, as rings are (99ac5a2, removed) | 1,327, 1,786, 2,163 | Median 1,901 |
| B: both | 1,286, 1,499, 1,581 | Median 1,343 |
| B: both, and 14 generator threads instead of 6 | 1,393, 1,417, 3,867 | Median 4,522 |

The first guess was that small requests behind a large one on their socket make the tail. Giving the large one
precedence gains about a quarter for the busiest volume, and in run B lowered the large writes' p99 from 12.5 to
7.7 ms. For all volumes together, no variant differs by more than the noise. Only a large request next to a small one
gets the precedence, so a sequential writer remains background work.

The generator is unchanged. Its lag has a p99 of 50 to 190 µs over NBD. Sending the header and the payload in one
call would save a socket buffer, but QEMU does not do that. Threads for the sockets were not built: they would take
a fifth of each shard's work for a whole core, and a fourth shard takes a quarter.
