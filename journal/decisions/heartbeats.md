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
  rack. The lag must now span 200 ms, and those runs have none.
- **The inspection's deadline was overlooked.** With 2% loss no fragment was sealed, but `status` still showed data with
  one copy. A sealed copy is now awaited until it is silent.

## Drives

The managers already confirm a server's silence through other servers
([suspension-evidence.md](suspension-evidence.md)). But a drive's latency included its shard's wait for the CPU, so
a simulated server that ran for 10 ms of every 105 was suspended after 3.5 s. A commit round now subtracts the
lateness of a 5 ms timer, which a fast round cancels, and that server stays in service.

A host still reports a root replica that is late by 0.5 s, whether or not its server answers. That suspends a server
that runs for 3 ms of every 98. Withholding the report while pings are answered was rejected without a run: the report is
also what suspends a hung drive within a second.
