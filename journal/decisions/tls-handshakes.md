# TLS handshakes on worker threads

With P-384, a handshake takes about 4 ms of CPU time on each side (`fleet-runs.md`). It ran on the
thread of its connection, in two steps, and every request of that thread waited for them.

| Option | Result |
|---|---|
| Run the steps as background work of the same thread | Not built. OpenSSL cannot interrupt a key agreement, so requests would still wait for milliseconds |
| A worker also does the socket I/O | Not built. Closing a cancelled connection would have to wait for the worker, or need a second descriptor |
| Workers compute, and the connection's thread sends and receives (chosen) | Below |

A process has up to four workers, on its shared CPUs. They also derive the keys and free OpenSSL's
state. A later step goes before any first step, so a burst does not delay handshakes that have begun.
The listener's own CPU time used to limit how fast it accepted; now it stops while 32 of its handshakes
wait for a worker.

## Measurements

Separate processes over loopback on a loaded 32-core Zen 5 virtual machine, three alternating runs.

| Measurement | Before | After |
|---|---|---|
| 200 connections at once: CPU µs of the client's event loop for each | 4,026 to 4,461 | 177 to 225 |
| The same for the server's | 2,745 to 4,699 | 136 to 169 |
| Until the last is accepted, s | 1.08 to 1.34 | 0.28 to 0.35 |
| 8 clients open 300 connections each at once: accepted at the first attempt | 512, 512, 512 | 2,164, 2,270, 2,016 |

The remaining time is that of the socket and eventfd system calls.

## Remaining limits

- The others of those 2,400 connections were replaced at the limit of 512 handshakes, which also counts
  those that wait for their client. Their clients must connect again.
- A node with one shared CPU has one worker, where it could use all of its shards before.
- Reloading changed certificate files and verifying a capability (90 µs) remain on the event loop.
