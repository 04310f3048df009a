# Event loop: socket readiness, timers and polling

All figures are from a 32-core virtual machine (Linux 6.18) that was compiling other code at the same
time, with a load average of 6 to 27. Each is a run of one second, so differences below about 30% are
noise, and so are most percentiles above p50. The command is `io_benchmark DIRECTORY MAX_POLL_US`
(build target `io_benchmark`). Latencies are in µs.

## Sockets use epoll, and devices use io_uring

This was decided by reasoning. The alternatives were not built or measured.

| Option | For | Against |
|---|---|---|
| `IORING_OP_RECV` and `IORING_OP_SEND` | One system call for many sockets | The kernel holds pointers into a stream's buffers, so destruction must be asynchronous. Each idle stream pins a buffer |
| Multishot `IORING_OP_POLL_ADD` | One wait primitive | A request holds a reference to its socket, and a dead process's ring is torn down asynchronously. Its ports stay bound and its peers see no hangup until then |
| Edge-triggered epoll with non-blocking calls (chosen) | Destruction is `close()`. All sockets share one receive buffer | One more system call per message |

The extra call is small: a whole loop iteration, with its `epoll_pwait2`, takes 0.3 to 0.4 µs, against
23 µs for a TLS round trip. The ring's descriptor is in the epoll set, so there is one place to sleep.

## Timers

A timer is a node of an intrusive red-black tree inside its coroutine frame, and unlinks itself when
the frame is destroyed. Creating and cancelling one takes 70 ns, including the clock reading, with an
otherwise empty tree. No timer reaches the kernel; only the earliest deadline does, as the timeout.

## Polling

Waking a sleeping thread costs about 50 µs here, and a mirrored write has four wakeups. Polling
removes them, but is harmful when the polled-for thread needs the same core. The table shows a 4 KiB TLS
request and its reply between two loops, as round trips per second (p50).

| Policy | Free cores | Both loops on one core | Two cores, each with a busy process |
|---|---|---|---|
| Never poll | 4,300 to 7,500 (124 to 133) | 31,500 (30) | 14,100 (35) |
| Poll | 42,100 (22) | 3,500 (32; p99 1,094) | 1,000 (577) |
| Poll, and call `sched_yield` each time | 44,100 (21) | 32,900 (29) | 930 (70) |
| The same, and suspend polling for 100 times the length of any yield above 250 µs | 20,000 to 30,900 (26 to 29) | 31,900 (28) | 15,200 (31) |
| The same, but back off exponentially and only if long yields recur (chosen) | 30,500 to 31,600 (27), at load 19 to 27 | 37,500 (24) | 14,600 to 17,400 (28) |

- The first guess was that `sched_yield` alone handles a shared core. It does between two polling
  loops, but a busy process then keeps the core for a whole time slice, whereas a sleeping loop
  preempts it.
- Suspending after one long yield also fired on free cores, presumably when the hypervisor descheduled
  the virtual CPU: the client's CPU use fell to 66% in one run. The chosen variant was measured under
  a much higher machine load, so its gain over that one is not established.
- The limit is 500 µs. With 200 µs, a request every 300 µs found the server asleep (p50 89 to 144,
  against 30 to 49), and the tail of a synced disk write, about 250 µs, was not covered.

A loop polls only while the moving average of its idle periods is below twice the limit. A rule that
looks only at the last idle period was rejected, because a heartbeat's reply always follows its request
closely. With one round trip every 10 ms the client uses 2.5 to 2.8% of a core, against 1.9 to 2.7%
with polling disabled. That cost is the wakeups themselves, at about 100 µs of CPU time each on this
machine, so an idle process must keep its timers infrequent.

### No polling between batches

In the `efficiency` scenario the two mirror hosts worked for about 2 cores and polled for 3.5 more. Their
appends arrive eight at a time, from queues in which a write waits 1.5 ms, so a wakeup is 3% of its latency.
A loop now sleeps at once while its iterations average three or more small appends. A busy period without an
append counts as zero, so a volume that reads at depth 1 on the same shard restores the polling.

Zen 3, tmpfs, vhost-user, alternating intervals of 2 s in one run:

| Policy | Writes a second, thousands | Cores of all hosts | Thousands per core |
|---|---|---|---|
| Always poll | 330, 342, 330 | 9.7, 9.7, 9.5 | 33.9, 35.2, 34.7 |
| Sleep from a mean of 4 | 321, 303, 323 | 6.3, 6.4, 6.2 | 51.1, 47.6, 51.9 |
| Sleep from a mean of 2.5 | 327 | 6.2 | 52.6 |

The owner loses about 4% of its rate, because over loopback its `send` also wakes the mirror. Requests per busy
period were rejected as the signal, since that mean also grows when the full host's shards are merely busy.
