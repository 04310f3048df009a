# Heartbeats: lateness alone is not failure

## Problem

Each volume judged its copies by the lateness of its own records and renewals
([failure-detection.md](failure-detection.md)). On full links that sealed 22 to 462 fragments in 25 s without
a fault, and each seal sent its records over the same link again. The allowances that excused a busy host
also excused a really slow one: a mirror with a 16 Mbit/s link, or with half of its CPU time, was kept and
not reported. With a round trip of 100 ms to every partner, the mirror was replaced every few seconds.

## Design

[Failover](../../docs/design/failover.md#failure-detection) has the rules. They replace the timeouts of records and
of renewals, both rules for a trailing copy, the doubled timeouts of young fragments, `ObservedTimeout` and
the early renewal. The deadline of an inspection and the seal for a missing witness are gone too.

| Question | Options | Choice |
|---|---|---|
| When to send | Every 50 ms to each partner, or only while a response is late | The second. The first was not built: by arithmetic it is 640 packets a second from each idle host with 16 partners, and a stall can only begin with a request that waits |
| Who answers | A thread with a port of its own, or the shard | The shard. A new port needs firewall changes, and a stalled shard of a running process needs the same action as a dead process. So silence is judged once for each pair of shards, not of processes |
| Which connection | A new one, or the control connection | The control connection. It carries no records and is already open; a handshake on a full link takes longer than the timeout. An acknowledgement on any other connection counts too, so one lost segment is no silence |
| The observer's own delay | Multiply it into the timeout, or count only the time between timely polls | The second. The first left the timeout long for 2 s after each delay |
| What to ask a manager | Whether it hears the peer, or only for an answer | An answer. If it heard the peer, the link between the two hosts might be broken all the same, and the stall bound of a partition would still require the replacement |
| How to find a faster partner | Compare the latency of records, or probe | Probe. Records wait behind their own backlog, and an idle candidate always looks faster than that |
| The probes | Pipelined, or one at a time | One at a time, with the mean weighted by time. A later probe would repair a lost one's segment at once, and hide the timeout of 200 ms that a lone record suffers |
| The witness | A new transition, or `ReplaceCopies` on the open fragment | The second. It may only add a witness, so no evidence of a commit is lost |

## What failed

- **A device's own latency extended its timeout.** A local device of 500 ms then stalled each retry for 2 s instead of
  150 ms (`DeviceThatStaysSlowIsTriedLessAndLessOften`). It now counts only during a backlog.
- **The latency of records as that of the device.** It includes partitions and pauses, so one of 2 s would have
  excused the other copy's device for 8 s. Only the device's reported and observed stalls count.
- **Lag summed over volumes.** One delay of many records started a comparison: two or three in each simulated loss of a
  rack. The lag must now span 180 ms, and those runs have none.
- **Probes 5 ms apart, and a third of their time late.** A mirror with 2% loss was replaced after 4.2 to 11.5 s, and a throttled
  one after 3.9 s, 7.6 s or not within 15 s. They are now 2 ms apart, a quarter suffices, and one retransmission timeout starts them.
- **One pause of 1.4 s during a comparison** made a healthy mirror slow. A probe now counts up to 400 ms, and four must be late.
- **Three times the peak round trip as the timeout.** One delay of 110 ms then lengthened the next stall. Only a round trip that a
  later request meets again counts, and only twice.
- **No verdict for a shard that hears no partner.** After the loss of the third rack, a paused mirror would have stalled writes for
  3 s, although its own rack had a replacement. A manager's answer now suffices.
- **Probes of at most 16 KiB.** An independent tester (a model) put a mirror behind a policer of 2 or 10 MB/s. The probes fitted that rate
  while the records waited in TCP's timeouts, so it was never replaced. Bursts of 512 KiB now follow, and it is replaced after about 3 s. The
  earlier detector took 190 ms. Counting the records' waits instead was rejected without a run: a policer at the owner causes the same.
- **Reports without an age.** Before finalization a former mirror counted as slow for ever, as the same tester found. A report now counts for 1 s.
- **An old tie in the choice of copies,** also from that tester: a hung local device ranked before a host that had failed earlier and
  recovered, which stalled writes for 3.3 s. A host that fails now ranks last. That exposed a livelock: if only one
  device was fast, each other one counted as stalled, and 85 fragments in a row committed nothing. The timeout of a device therefore backs off too.
- **Overtaken writes as the sign of a varying latency.** They are too rare for one second of probes: 2 of 12 seeds took 3 s. Such a device
  has a backlog in 35 to 68% of the probes, so only one in 80% of them now prolongs the comparison.
- **Any backlog excused a device.** A slow device causes one at each end of a segment, so its replacement took 3 s instead of 1.
- **The inspection's deadline was overlooked.** With 2% loss no fragment was sealed, but `status` still showed data with
  one copy. A sealed copy is now awaited until it is silent.

## Drives

The managers already confirm a server's silence through other servers
([suspension-evidence.md](suspension-evidence.md)). But a drive's latency included its shard's wait for the CPU, so
a simulated server that ran for 10 ms of every 105 was suspended after 3.5 s. A commit round now subtracts the
lateness of a 5 ms timer, which a fast round cancels, and that server stays in service.

That alone was not enough: with one seed in six, a host's reports of a root replica that was late by 0.5 s still suspended it. A host now
pings the late server. While that answers, its report suspends only a drive with an elevated latency or a failed poll, until the
lateness has lasted 2 s. Eight seeds then pass. Withholding the report altogether was rejected without a run, because it is also
what suspends a hung drive within a second.

## Results

Real processes in network namespaces, on four cores of a busy 32-core machine, so the times are upper bounds.

| Case | Before | After |
|---|---|---|
| Seals of 4 hosts with 30 volumes each on full links of 250 Mbit/s, in 28 s | 22 to 462 | 0 in each of 2 runs without [link scheduling](../../docs/design/rate-control.md), and of 2 with it |
| Seals of 24 volumes on saturated cache devices of 20 MiB/s, in 30 s | Some | 0 |
| A mirror's link falls to 16 Mbit/s | Kept, unreported | Replaced once, after 1.4 to 1.5 s (3 runs) |
| It loses 2% of its frames | Not run | Replaced once, after 1.5 to 2.0 s |
| It gets half of a core | Kept, unreported | Replaced once, after 3.5 to 3.8 s |
| The owner's link loses 2% | Repeated seals that blame the mirrors | No seal, and a warning names the owner |
| All round trips take 100 ms | A seal every few seconds | No seal |
| Heartbeats of an idle host with 30 volumes | | None, among 79 packets a second |
| The same on full links | | 153 a second, probes included, among 3,200 packets |

A write's stall in the simulator, in ms, with four seeds. The earlier detector is that of 38b6b234.

| Fault of the mirror | Before | After |
|---|---|---|
| Pause | 161 to 163 | 144 to 152 |
| Pause, after one delay of 110 ms | 161 to 163 | 146 to 155 |
| Pause, after one of 100 ms | 493 to 557 | 269 to 311 |
| Pause, with round trips of 40, 80, 120 and 200 ms to all hosts | 276, 396, 516, 706 | 283, 456, 685, 1,118 |
| Hung device | 161 to 163 | 144 to 152 |
| The same before the upgrade is finalized | 161 to 163 | 1,010 to 1,019 |

A path that passes heartbeats but no records takes 1 s instead of 150 ms, by the rules. At 150 ms it looks like a retransmission
timeout of TCP, which caused most false seals.

## Not reached

On full links, a paused mirror's volumes had a new fragment after 243 to 420 ms, against 369 to 1,089 before and a target of 200.
The heartbeats bypass this host's queues, but not the first-in, first-out queue of the link, and the seal itself needs three
round trips through it. Marking the control connections with DSCP, for switches that honour it, is untried.

With the owner's link at 20 Mbit/s and a queue of 200 ms, the same tester measured 1.1 to 1.8 s, against 0.5 to 0.8 before. The timeout is two
round trips there, and the silence went unconfirmed 12 to 15 times. A likely cause is that the other partners' connections need a handshake
first, and that the manager is asked only afterwards.

By the rules, an idle candidate looks faster than a mirror whose link one volume fills. If every partner's link is slower than the
owner's, that volume therefore moves about once a minute. This was not run.
