# Transport tuning: pacing, copies, slices and the allocator

The headline is the p99 of a 4 KiB write on a thread that also carries 256 KiB writes. A loaded host's
profile was data movement: cipher 26%, `sendmsg` 25%, `memmove` 11%, tmpfs writes 9%, `recv` 7%.

## Each change by itself

`io_benchmark /dev/shm 500 8m`, with the versions alternating three times. Each row adds one change to
the row above. The 32-core machine had a load average of 190, which made ordinary runs vary by a factor
of five, so these ran under `chrt -r 1`. Throughput still has two modes, near 1.7 and 2.5 GB/s.

| Version | One stream, GB/s | 4 KiB round trip beside it, p50 in µs | p99 |
|---|---|---|---|
| Start | 1.02, 0.79, 0.96 | 90, 72, 95 | 199, 155, 291 |
| VAES cipher (`tls-cipher.md`) | 2.14, 2.06, 2.55 | 43, 50, 47 | 146, 128, 158 |
| Reno instead of BBR | 1.80, 2.52, 2.44 | 56, 37, 38 | 146, 101, 146 |
| Receiving into the destination (not used by this benchmark) | 2.31, 1.68, 2.32 | 54, 53, 36 | 138, 112, 388 |
| Small tasks first, shorter slices | 1.53, 2.53, 1.80 | 36, 30, 21 | 143, 82, 75 |

Only the cipher and the scheduling change exceed the noise. The shorter slices may cost some throughput.

### Congestion control

The machine's default is BBR. Without the `fq` queueing discipline it paces with a high-resolution
timer, which is expensive in a virtual machine: in a host's profile, 2.6% was the timer lock's release
under `tcp_write_xmit`, and another 1.6% the timer interrupts that arrived there. BBR also shrinks its
window to four packets for 200 ms when its round-trip estimate is 10 s old. A socket whose default is
BBR now uses Reno; any other default stays. CUBIC needs a privilege unless the operator has allowed it.
The change rests on that profile; no latency gain was established.

### Copies

`StreamReader::read_copy` offers the rest of its buffer to `Stream::receive_into`. A Unix socket then
receives into it, and TLS decrypts into it. Bytes that arrive with a message's header, and remainders
below 16 KiB, are still copied, because reading ahead saves a system call. The removed copy was 2.4% of
a host's profile, some of which is cache misses on the destination that remain. It was not timed alone.

Not done: libssl's read-ahead, because the BIO reads memory and read-ahead would only add moves of
partial records; and removing libssl's copies into and out of its record buffer, which needs our own
record layer.

### Scheduling

Before, every stream with new data sent 80 KiB in arrival order, and every readable stream received
128 KiB before any coroutine ran. Now:

- A transfer above 32 KiB is a bulk task. Small tasks run first, then one bulk slice, then a poll.
- Sending and receiving are separate tasks, so a reply does not wait for the same client's large write.
- A slice encrypts 63 KiB, or sends it, or receives 64 KiB, or copies 64 KiB on tmpfs. From the profile,
  the longest is `sendmsg` over loopback, at about 16 µs. 63 KiB and its record overhead fit in one
  offload packet; 80 KiB needed two.
- After a long iteration, bulk tasks get its duration less 25 µs, at most 400 µs, so they do not starve.

A small message still waits behind bulk data of its own stream.

## Whole hosts

The full-host profile at half rate (30,000 paid IOPS, two hosts, 1 GiB caches on tmpfs, 4 s measured).
Write latency in µs, p50 / p99. The third round was lost to other load: no version held its rate.

| Version | Round 1 | Round 2 |
|---|---|---|
| Cipher and Reno | 167 / 1,966 | 244 / 3,867 |
| With direct receiving and the scheduling change | 160 / 2,212 | 93 / 1,327 |
| With `tcache_max:262144,background_thread:true` for jemalloc | 229 / 44,827 | 5,505 / 104,858 |

## Tried and not adopted

- **jemalloc's thread cache and background purging** (last row above). The generator also stalled in
  both runs, so they may show other load rather than the settings, but they show no gain. By default,
  `madvise` is 0.1 to 0.5% of a host's samples in steady state, and page faults occur only while the
  heap grows.
- **Transparent huge pages** (`thp:always`). The guess was fewer faults and TLB misses. Faults rose
  from 1.3% to 4.0% of the samples, all while the heap grew, and nothing else fell measurably.
- **Fewer system calls while idle.** An idle iteration makes two, `sched_yield` and `epoll_pwait2`, of
  similar cost. Both are below a microsecond, against a round trip of 23 µs, so they stay.

Socket buffer sizes were left to the kernel and not measured.
