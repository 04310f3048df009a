# The vhost-user-blk server

QEMU's NBD client allows 16 requests and cannot grow a disk, and every request costs two socket
transfers. vhost-user-blk shares the guest's queues with the host process instead.

## Library or own code

| Option | Finding |
|---|---|
| DPDK's `librte-vhost` 22.11 | The only server library in Debian 12. It needs the DPDK runtime (about 240 packages to build, 15 to run), and handles messages on its own thread, so ring stops and memory changes would need locks against the shard. Descriptor walking and the configuration space would still be ours |
| QEMU's libvhost-user, yc-libvhost-server, SPDK, rust-vmm | Not packaged |
| Own code on the kernel's `virtio_*.h` headers | **Chosen.** About 2,400 lines, all on the shard's thread |

Having messages and requests on one thread removes the hard cases: when a reply to "start logging" or
"replace the memory" is sent, no other thread can be in the middle of an access.

## Polling against notifications

The event loop got a list of pollers, which it checks in each iteration and disarms before it sleeps.
The alternative was a build that asks for a kick after every poll. Both ran alternately on one machine
with pinned threads and about 9 other runnable threads, on tmpfs, at depth 1, for 1.2 s each.

| p50 / p99 in µs | NBD | Kick for every request | Polled (chosen) |
|---|---|---|---|
| 4 KiB write | 30 / 79, 34 / 79, 39 / 89 | 24 / 63, 22 / 62, 22 / 62 | 23 / 63, 20 / 57, 28 / 69 |
| Cached 4 KiB read, p50 | 11, 15 | 6, 4 | 4, 4 |

I expected polling to gain about 2 µs. **The measurement does not show it**: the variation between
runs is larger. The shard already calls `epoll` in each iteration, and the load generator's kick is a
plain `write`. Polling stays because a real guest's kick is a VM exit, which this driver does not pay
and which could not be measured here without KVM. The 7 to 14 µs against NBD come from not using a
socket.

With 32 writes in flight, `perf` gave the frontend about 6% of the host process: 2.7% for the payload
copy and 1.5% for reading descriptors, which are cache misses on lines that the guest wrote. For
cached reads (352,000 a second on one shard) it is about a fifth. A request allocates one coroutine
frame and, for a write, its buffer. Pooling the frames could gain at most the 2 to 3% that all
allocation takes, so it was not built.

Under the full-host profile the reads' p99 was at first worse than over NBD in every pair (5.2 to
12.4 ms against 3.0 to 7.4 ms). Those runs had 1 s of warm-up, so they probably measured the destage
backlog of the prefill. With 3 s it was 2.2 and 3.9 ms against 2.0 and 2.2 ms; the 3.9 ms run had a
stall of 15 ms in the generator itself. That is too few runs to exclude a difference in the tail.

## Memory that changes in flight

| Problem | Options | Choice |
|---|---|---|
| The frontend truncates a shared file, and an access raises SIGBUS | Require seals (`memory-backend-file` has none); `process_vm_readv` (a system call for each access); catch the signal | The handler that the mapped cache device already had. It replaces the page, and the connection closes before anything that was read is used. Replacing a huge page is written but not tested, since the test machine has none |
| A region is removed while a request refers to it | Drain first, which blocks QEMU for as long as the volume stalls; translate again at completion, which fails because QEMU changes a region by removing and adding it | A request holds a reference to the table of its start |
| A descriptor is invalid | Close the connection: QEMU reconnects each second and meets it again. Fail the request: there may be no status byte | Halt the queue without consuming the request, and retry when the table changes, which also covers the interval between a removal and an addition |

Against QEMU 7.2, a guest with four writers verified its data through 10 DIMMs being added and removed,
100 pauses, growth while paused, and 10 killed hosts, three of them with a pause during the outage.

## Smaller decisions

- **A reconnect negotiates at once, and only its rings wait (I11).** Delaying `accept` until the old
  writes finish would be simpler, but QEMU's main loop blocks on each reply.
- **One connection is served at a time**, and not one accepted. That refuses two running VMs and still
  lets a second QEMU on the same host negotiate before it takes over.
- **The inflight region always has 1,024 entries for each queue.** The guest chooses the ring size
  after QEMU has asked for the region.
- **Growth is announced until the configuration is read.** QEMU drops the message while the device is
  stopped, and does not read the configuration after a reconnect.
- **The read cache bypassed blocks beyond the size at which a lease began.** That was correct but left
  a grown volume's new data uncached. Its range now follows the writes.
- **A refused volume gives I/O errors**, as over NBD, where QEMU can turn them into a pause. Holding the
  requests would spare the guest's file system, but would also block every ring stop.

## Do the tests detect faults?

Sixteen mutations removed one mechanism each: the three kinds of dirty log entry and the last page of a
range, both conditions of the ring stop, the wait for a closed connection's writes, the check after a
faulted copy, exclusive service, the second look at the ring before sleeping, the check for a head in
use, and five steps of inflight tracking. Two survived, because only the tracker's own test covered
the linking and finishing of a batch. `RestartedServerDoesNotRepeatABatch...` now detects both.

Under libFuzzer with ASan and UBSan ([protocol-fuzzing](protocol-fuzzing.md) has the commands),
`vhost_user_ring` and `vhost_user_message` ran about 66,000 and 87,000 inputs in 301 s each and found
no defect. They are slow, because each input uses real sockets and mappings and then checks that the
next client is served.

## Against NBD, when the server was new

On tmpfs and a 32-core AMD EPYC virtual machine, with two hosts, pinned threads and some other load.
The protocols ran alternately for 1 to 3 s; a range is over two or three runs. Latencies are in µs, and
exclude the guest's kernel ([benchmark.md](../../docs/guide/benchmark.md)). The floor of a two-copy write was 19.

```sh
bench/performance.py single-write full-host --protocol vhost-user
```

| Workload | vhost-user | NBD |
|---|---|---|
| 4 KiB writes, depth 1, p50 / p99 | 20 to 28 / 57 to 69 | 30 to 39 / 79 to 89 |
| Cached 4 KiB reads, depth 1, p50 | 4 | 11 to 15 |
| 4 KiB writes, depth 32, per second | 93,000 to 100,000 | 81,000 to 87,000 |
| Full host with a 1 GiB working set, 4 KiB writes, p50 / p99 | 44 to 60 / 332 to 803 | 56 to 97 / 387 to 766 |
| The same, reads | 13 to 15 / 2,163 to 3,949 | 24 to 40 / 2,040 to 2,245 |

## Time on a shard

A temporary tracer on the busiest shard of the full host, on Zen 3. No piece is worth slicing further: the shard's
TLS sends are longer (7 / 12 / 20 µs) and take 19% of its core.

| Piece | p50 / p90 / p99, µs | % of the core |
|---|---|---|
| A slice of a large copy from or to the guest | 5.2 / 6.5 / 18 | 0.9 |
| One fetch from a ring, with all that it starts | 4.0 / 8.2 / 16 | 8.0 |
| Within it, the volume's part of a small read | 3.8 / 7.2 / 13 | 2.0 |
| Within it, the copy of a small write | 0.5 / 1.2 / 2.2 | 0.9 |
| The completion eventfd | 0.5 / 0.8 / 1.5 | 1.1 |

With 16 volumes at depth 32, the owner's shards and its back thread are saturated at about 300,000 writes a second.
A shard spends 16% on the cipher, 11% in `memmove`, 30% in the kernel and 2.5% on descriptors. Three attempts gained
nothing, in alternating intervals of one run each:

| Attempt | Thousands of writes a second | Without it |
|---|---|---|
| Prefetching the descriptors of up to 16 requests (f11e179, removed) | 275, 287, 290, 300 | 259, 261, 295, 310 |
| Fetching 32 requests in an iteration instead of 16 | 302 | 303, 323 |
| Admitting paced writes in batches every 250 µs | 342 | 330, 330 |
