# Dividing a saturated link

## The problem

TCP divides a link among connections, and knows no paid rates. `bench/saturated_links.py` runs a
tenth of the full-host load on four hosts with links of 250 Mbit/s, which carry about 0.3 of it.
On 98acf307 the volume with the highest paid rate got 0.15 of it and the smallest got 0.54, and the
hosts sealed 153 fragments in 68 s because their records waited in queues of 100 ms and more.

The scheduler must work without a configured rate, must not take one slow peer or a busy CPU for a
full link, and must cost nothing while the link has room.

## The design

[Rate control](../../docs/design/rate-control.md#a-saturated-link) describes it. The choices:

**The signal comes from the kernel.** A call's latency includes the drive and both threads, and a
full host is CPU-bound, so it would throttle the main job. `LinkMonitor` instead notes the end of a
connection's pending bytes, and later checks whether they are acknowledged. It ignores one segment,
whose acknowledgement may wait for the response, and bytes that wait for the peer's window. The
smoothed round trip alone would miss a queue inside the socket, and includes delayed
acknowledgements. Ingress has no such measure, so it takes the smaller of two that fail for
different reasons: the receiver's round trip (slow drives) and the transit time of reads (busy
threads).

**Shares come from the existing pacers.** A deficit round robin in front of the sockets would need
every message's volume, a queue for each volume across all threads, and a shared line written for
each message. It would also divide bytes, and not paid I/Os. A price and a divisor reach destage,
collection and read misses through `CongestionTable`; only the guests' writes needed a pacer
(`LinkShare`).

**Priority comes from a window.** A priority queue in the host does nothing when the bottleneck is a
switch. Keeping that queue short does. So only the back threads' data waits, in one queue, until
the host has less than 15 ms of data in the network. No DSCP mark is set.

**A delay must prove that it is a queue.** Otherwise the window and the rates shrink without end.
`BaseDelay` discounts a delay that outlasts a reduction. That was enough for a constant delay, but
with jitter of 1 to 40 ms a writer kept 0.76 of its rate, and with 10 to 100 ms 0.25 (0.99 and 0.96
without the scheduler). So a host with held data also assumes that the delay is foreign, and takes
that back if more data only lengthens it. The figures are then 0.99 and 0.97. The trials raise a
quiet volume's longest write on a full link from 25 to 42 ms.

- Starting a trial only above the target failed: jitter with a mean at the target neither grows nor
  shrinks the window.
- Judging it by the delivered rate alone rejected true ones, because that rate lags. Judging it by
  pending bytes over delay alone confirmed false ones with 2 of 32 seeds, which left a queue of
  700 ms: bytes count only up to an age that the trial itself raises. It now needs both.
- Without a bound on the window's growth, a trial on real processes reached 235 ms of delay, and the
  run had 25 seals.
- A trial without a clear result was repeated at once, so trials took a fifth of the time on real
  processes. An unchanged delivered rate now counts as a failure, which leaves 2%.

**The busier direction is the cause.** Every measured delay is a round trip. The rule assumes that
both directions have the same rate.

## Options

### Real processes

Each row is one run of 20 or 60 s. All 16 processes shared four cores of a machine that was also
compiling, so the totals are noise; the shares and the counts are not. The spread is one minus the
lowest share over the highest, on the worst host. In 20 s the smallest volumes have 300 paid I/Os in
requests of up to 16, which alone gives a spread of about 0.15.

| Design | Seconds | Share at 20,000 IOPS; at 500 | Spread | Link used | Seals |
|---|---|---|---|---|---|
| 98acf307 | 60 | 0.15; 0.54 | 0.79 | 100% | 153 |
| Prices from the network's delay, no window (264af645) | 20 | 0.29; 0.28 | 0.19 | 85 to 91% | 11 |
| The same, but not lowered while it sends less than it delivers | 20 | 0.23; 0.63 | 0.72 | 100% | 44 |
| A window, with each step of the prices limited to 10% | 20 | 0.26; 0.46 | 0.65 | 93 to 95% | 4 |
| A window, with a bounded and smoothed backlog | 20 | 0.32; 0.31 | 0.17 | 97 to 98% | 0 |
| The same | 60 | 0.29; 0.28 | 0.09 | 97 to 98% | 1 |
| The same, with ingress and the dead band | 60 | 0.26; 0.26 | 0.07 | 94 to 96% | 3 |
| **Chosen:** the same, with trials | 60 | 0.26; 0.26 | 0.08 | 94 to 95% | 1 |
| The same, with the new failure detection | 60 | 0.25; 0.26 | 0.12 | 93 to 96% | 0 |

With three hosts at twice their links' rate and faster storage links, the shares were 0.54 to 0.55,
the spread 0.07, the links 97% used, and nothing was sealed.

Prices alone are fair, but destage comes in bursts at twice its rate. The delay swung between 0 and
190 ms, and the divisor with it. When the link's rate halved in the simulator, the paid fraction
fell to 0.05 instead of 0.24, because a delay reports a queue only after it has passed. The window
moves that queue into the host, where it delays no guest and is known at once.

With one storage node at 20 Mbit/s, and with unlimited links on cores that served only half of the
load, no controller became active.

### What each part gains

`LinkRateTest`, the mean of eight seeds, with one part disabled, before the trials existed. A link of 30 MB/s is offered twice
its rate, and then halves.

| Figure | Target | All | None | No window | No `LinkShare` |
|---|---|---|---|---|---|
| Lowest share over highest | 0.9 | 0.99 | 0.33 | 1.00 | 0.91 |
| The same for spare rates by weight | 0.9 | 0.99 | 0.43 | 0.98 | 0.68 |
| A quiet volume's longest write, ms; on the halved link | 100 | 25; 25 | 482; 1,468 | 61; 117 | 26; 26 |
| Worst second when a heavy writer starts | 0.9 | 0.96 | 0.45 | 0.74 | 0.97 |
| Link used then | 0.95 | 0.98 | 1.01 | 0.88 | 0.94 |
| Worst second during re-mirroring | 0.9 | 0.96 | 0.27 | 0.66 | 0.96 |

- Without the share of re-mirroring, the last row is 0.37.
- Without the rule for a foreign delay, 25 ms more latency left the volumes 0.23 of their rates,
  instead of 1.00.
- Without the price of ingress, readers got 0.29 of each other's shares, instead of 0.99, and a
  writer beside them 0.50 of its rate, instead of 1.00.
- With the highest peer's delay in place of the median, one slow storage link lowered the
  reservations with 2 of 8 seeds, to as little as 0.16.

### The cost on a link with room

In `bench/performance.py full-host`, the scheduler's functions and its system calls had 124 of the
host's 79,346 samples (`perf record`, 6 s at 4 kHz). That is 5 ms a second, or 0.13 µs for each of
the 40,000 sending system calls, which carry one message or more. The samples made 820 system calls
a second for all threads together, however many messages there are. A message reads one shared cache
line, which nobody writes while the link has no queue, and a thread takes the mutex at each sample.

## Wrong guesses

- **Limiting each step of the controller seemed safe.** A backlog grows in one interval and drains
  over many, so only the reductions were cut, and the rates drifted up with 400 ms of backlog. The
  input is now bounded instead. Dividing the gain by a quickly changing paced share had the same
  effect.
- **A timer before lowering reservations** restarted at every dip of a noisy backlog, so the divisor
  stayed at one and the dirty budgets divided the link. A dead band integrates instead.
- **`tcpi_bytes_sent` minus retransmissions is not what is in flight.** It counts segments that the
  local queue dropped. Behind a queue of 5 ms, idle connections seemed to have megabytes pending, and
  the host stayed at 1% of its paid rates after the limit was gone. It now uses `SIOCOUTQ`. The
  simulator drops nothing, so only `saturated_links.py --queue-ms 5` shows this.
- **Three samples did not find a long queue,** because nothing was acknowledged within them. A round
  now lasts while any data is late.
- **An idle thread kept its unlimited grant,** so the first stripe after a pause passed the window.

## What remains

- **A queue of 5 ms that drops** is not divided fairly: 0.23 and 0.41, against 0.13 and 0.60
  on 98acf307. The window's 15 ms do not fit, so connections wait 200 ms for
  retransmissions. A window that shrinks on loss needs samples more often than every 5 ms.
- **A quiet volume's writes exceed 100 ms on real processes.** At twice the links' rate the median
  was 57 ms and the longest 156; at three times, on saturated cores, 73 and 438. A write and its
  response cross two hosts' queues, and each holds about 30 ms, because the measured delay is a lower
  bound. A window of at most 20 ms gave 49 and 128, but failed half of the seeds with jitter. Priority
  marks for the host's own queue and the switches would remove the rest.
- With jitter of up to 40 ms, about one seed in ten loses up to 16% over 6 s before a trial succeeds.
- The kernel at hand had no `fq_codel` or `fq`. There, a few heavy connections look like slow peers.
- Records that other hosts mirror to a host are not limited by its ingress. Its price would have to
  travel in the lease renewals.
- Storage nodes have no scheduler, so a rebuild on their links is limited only by the latency price.
- Nothing has run on separate machines or above 250 Mbit/s.
