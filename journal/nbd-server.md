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
