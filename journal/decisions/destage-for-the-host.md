# Destage for the host, not for each volume

## The problems

- Each of a host's four shards had a sleeping backend thread with its own connections. They took 1.4
  cores on Zen 3 at the full-host load, and each hand-off cost the shard a mutex, an eventfd write and
  a wakeup.
- The host encrypted and sent every byte three times. At 0.35 ns a byte for the cipher and as much for
  TCP, 300 MB/s need 0.63 core before any other work, so one thread was not enough.
- Each volume woke each storage node on its own. From 4 to 64 nodes, the storage nodes' CPU time grew
  2.5 to 3 times.
- After a restart, 60 volumes each sent 1,024 I/Os at once to devices of 500 IOPS. Every message timed
  out after 30 s and was repeated, the shards executed both, and destage made no more progress.

## Measurements

All are from a 32-core Zen 5 virtual machine that builds kept at a load average of 30 to 80, with polling
off so that CPU time is work. Compared versions ran at the same time. Bytes and segments are reliable.
CPU times vary by a quarter between runs, and latencies mean nothing. Zen 3 was not measured.

Full-host profile at 0.3 times the rate, two hosts, six storage nodes, two runs:

| Version | Backend cores of a host | Its wakeups/s | MB/s sent | Segments/s sent | Storage cores |
|---|---|---|---|---|---|
| 5fc7dd3, four threads | 0.33, 0.33 | 2,234, 2,153 | 232, 232 | 5,167, 5,127 | 1.09, 1.09 |
| One back thread (with the new TLS and RPC code) | 0.29, 0.25 | 1,614, 1,654 | 231, 242 | 5,042, 5,285 | 1.12, 1.00 |
| With forwarding and the common send time | 0.20, 0.20 | 1,154, 1,045 | 144, 173 | 3,343, 3,696 | 1.07, 0.99 |

The back thread alone, before the new TLS code, took 0.36 against 0.40 in one pair of runs. On a quieter
machine fewer volumes have a backlog, and the host sent 119 MB/s: 1.5 copies.

Only 4 KiB writes, 300 a second on each of 30 volumes of one host, two runs. The 64 nodes take 0.11 core
when idle.

| Version | Nodes | Backend cores | Whole host | Segments/s sent | Storage cores |
|---|---|---|---|---|---|
| Before | 4 | 0.066, 0.072 | 0.43, 0.48 | 1,767, 1,735 | 0.23, 0.26 |
| Before | 64 | 0.168, 0.161 | 0.62, 0.53 | 3,619, 3,152 | 0.75, 0.70 |
| After | 4 | 0.062, 0.063 | 0.42, 0.40 | 968, 955 | 0.33, 0.35 |
| After | 64 | 0.145, 0.181 | 0.52, 0.56 | 2,247, 2,186 | 0.57, 0.66 |

The target for 64 nodes against 4 is 20% more on the host and 50% more on the storage nodes. **It is
missed**: 23 to 40%, and 75 to 87% (41 to 56% without the idle time). A part of that improvement is only
that forwarding made 4 nodes more expensive.

## One copy from the host

| Option | Host, ns a byte on Zen 3 (computed) | Assessment |
|---|---|---|
| Three sends | 2.1 | |
| Encrypt once, send three times | 1.4 | Not built. It needs a key and a data path outside TLS, and leaves 0.42 core for the bytes alone. It would add no work to the storage nodes |
| The first replica forwards the request and collects the answers | 0.7 | Not built. The other replicas would take the host's capability, tag and map version on trust, and the host could not tell which node is slow |
| **The others fetch only the data** | 0.7 | Each replica still has the host's own request and answers it, so admission, fencing, prices and the reports of slow nodes are unchanged. A storage node gets no way to make another one write |

Forwarding moves the work; it does not remove it. With 64 nodes at a quarter of the full-host load, it cut
the bytes sent from 200 to 126 MB/s and the back thread from 0.37 to 0.32 core, and raised the storage nodes
from 1.74 to 1.99 cores (consecutive runs). Each fetch there carries one extent and starts a commit round
of its own. Hence the minimum of 64 KiB.

When to stop forwarding took four attempts:

| Rule | Result |
|---|---|
| While the shard's price is positive | Nothing was ever forwarded. A lightly loaded backend has a small price nearly all the time |
| While the volume is paced, or the price exceeds half of its neutral price | A third, or all, of the pieces went directly. Worse, a saturated back thread raises that price itself, and would then triple its own work |
| Never | With saturated storage links, the simulated utilization fell from 0.94 to between 0.72 and 0.91 |
| **For a volume with a backlog, unless the host destages 200 MB/s** | The simulated write workloads give the same figures as before. The mixed one on saturated links has a utilization of 0.82 against 0.84 (14 seeds) |

## One message for each node

The volumes' requests to a node leave at one time, in one run of TLS records, but they stay separate RPC
frames. One frame would need a capability, a tag and a status for each part, and its response would wait
for the slowest part. In the simulator, 16 volumes on 24 nodes need 24 commit rounds instead of 163.
A send interval of 90 ms instead of 48 changed nothing measurable.

The wait first came before the pacer. But the pacer spreads a batch over several milliseconds at any
positive price, which split the messages again, so the wait now follows it.

At 64 nodes the kernel takes 53% of the back thread's time, nearly half of it to wake the receivers over
loopback. Our own code, which includes the work for each frame, takes 24%, so one frame could save little.
The 83 KB that a node gets at a time exceed a slice of 63 KiB and need two sends; one was not tried.

## The collapse

With the send window, the same restart drains 59,107 blocks in 120 s, where the devices' limit is 118 s,
and no message times out. The window is first-in, first-out: taking turns among the volumes would finish
all their batches at the end, and free no log space before. The shard's merging and dropping of queued
writes matter only when very many hosts each have their two messages in one queue.

Two targets of the simulation tests depend on the seed, with or without these changes. The worst window
of oversubscribed writers is 0.637 to 0.656 against a target of 0.643, and it failed while the window
allowed only one message. The busy share of re-mirroring devices was 0.61 to 0.79 with the changes and
0.70 to 0.79 without (9 seeds), in a scenario whose backend is paused.
