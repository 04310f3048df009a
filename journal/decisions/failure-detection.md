# Telling a failed copy from a busy one

The rules under "Seals under overload" were replaced; see [heartbeats.md](heartbeats.md).

## Problem

- A killed mirror stalled its volumes for 191 to 195 ms at full load, against a target of 50.
- A burst of 90,000 writes to 150 volumes, with the whole cluster on one core, sealed 392 to 536 fragments without
  any fault. In the run with 392: 140 because neither copy had synced for 150 ms, 102 for one such copy, 145 for a
  copy that trailed the other, and 5 for a silent append.

## The killed mirror

The first guess was that the writer waited for its stall timeout although the connection had been reset. It does not:
an error counts at once. Linux closes a dead process's sockets only after it has freed the address space. A client saw
the end of its connection 49 ms after the kill with a mapped cache of 256 MiB, and 247 ms after it with 4 GiB.

| Option | Result |
|---|---|
| A stall timeout of 30 ms | Rejected without a run: unaffected volumes have stalls of 11 to 31 ms at full load |
| An idle process that shares the address space and exits last, as in QEMU's `async-teardown` | 17 ms until the end of the connection with 4 GiB. Once the mapping had huge pages, a stall of 48 ms against 45 without it, and for a storage node 9 against 29. Commit f61c0fa; removed, since both meet the target. It may matter where huge pages are unavailable |
| Huge pages for the mapping, added for other reasons | 8 to 10 ms until the end of the connection. This is most of the gain |
| Do not wait 20 ms for the probe of the host that is being replaced | Kept. It was not measured alone; the stall after a pause went from 185 to 182 ms |

Reads waited up to 308 ms for a paused storage node, which they avoided for only 30 ms after the first late read. A node
whose ping is 40 ms late is now ranked last, and the longest read took 156 ms. Each figure is one run.

## Seals under overload

Each rule now needs evidence that a queue does not produce. A copy sends it in its lease renewals (`CopyLoad`).

| Cause | Rule |
|---|---|
| Either host waits for its CPU | Each shard samples how late a 20 ms timer runs. The timeout is at least 6 times the larger recent peak, up to 4 s |
| The copy's device works on other hosts' records | After half of the timeout an early renewal asks when the log last submitted a full batch. That counts as progress |
| Both copies wait for the same cause | The timeout is at least 1 s |
| A copy trails because it has a queue | Trailing counts only if the device write itself, or the renewal's round trip, is slow in consecutive renewals |

| Load | Seals before | After |
|---|---|---|
| 150 volumes on one core, tmpfs | 392, in 8 s | 0, in 6 s |
| The same on a disk | Not run | 0 |
| 600 volumes on four cores | Not run | 0 |
| Simulated: a mirror that takes 1 ms for each event | 5 | 0 |
| Simulated: a mirror device of 80 MB/s | 8 | 0 |

The rules were not measured one at a time. These were rejected without a run:

- A timeout that follows the recent commit latency. A device that becomes slow would extend its own timeout.
- A minimum throughput. Group commit gives a device with 100 ms of latency a high one.

The costs: a mirror that is paused while a host is overloaded is replaced after up to 4 s, one that is only short of
CPU is never replaced, and a backlogged device below about 56 MB/s still counts as slow. Reads that queue in the
device for 150 ms ahead of a log write still cause a seal (`twinblk_simulate --overload`, seed 69).

## Sealing after a new lease

An owner that re-acquired its lease, for example after a detach, sealed at the end of its own copy. If the mirror was
unreachable and lacked the last, unacknowledged records, the log had one complete copy, and losing the owner's device
refused the volume. The process now remembers where it stopped committing, and seals there. That is the seal that it
could have made under its old lease (I8), and no later record was acknowledged or read (I3).

A restarted owner does not know that sequence. It may end a fragment only together with the other copy (I9), to which it
sends the missing records, so it was left unchanged.
