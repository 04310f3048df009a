# The node RPC protocol

## Problem

Every 4 KiB guest write is one call to the mirror, and the same code must run in the deterministic
simulator. The budget was about 1 microsecond per call on each side. gRPC owns its threads and
sockets, so it cannot run on the simulated network; it was ruled out for that and not measured.

## Cost

`build/release/protocol_benchmark` runs the client and the server on one thread over an in-memory
stream, with a 4 KiB payload, a one-field body, 16 calls outstanding, real timers and jemalloc. It
excludes the kernel and TLS. On one core of a shared AMD EPYC VM (load average 10), six runs took
1,233, 1,521, 1,593, 1,630, 1,752 and 1,830 ns per call for both sides together. The profile is flat:
the payload copy, `free`, `operator new`, CRC32C and the frame reader each take less than a tenth.

The first version met the budget, so two planned optimizations were not built: one timer per
connection instead of one per call, and a frame parser without a coroutine. `sleep_until` is about
3% of the RPC run.

## Decisions

These were decided by reasoning and are covered by tests; the rejected options were not built.

| Question | Rejected | Chosen |
|---|---|---|
| Checksums | One CRC over header and body: the sizes would be used before they are verified | Separate header and body CRCs |
| Calls during the reconnect delay | Fail with the previous error: a liveness probe would report a restarted peer as dead, and a retry loop would spin without advancing simulated time | Wait for the next attempt, at most 20 ms |
| Detecting a silent connection | Close after 3 s of silence with a timeout: one slow handler would end the long polls on the same connection. Permanent keepalives: idle nodes would cost simulator time | Ping only after a call is abandoned |
| Owner of an unsent request | A queue in the connection: cancelled requests would keep their payloads until the peer resumes | The call's coroutine frame |
| Bounding the server's memory | Per connection only: handlers outlive connections, so each reconnect would add 128 MiB | Backpressure per connection, and refusal at 1 GiB per server |

A server that has stopped reading a connection because of backpressure cannot answer the ping. If
calls also time out, the client replaces that connection after 3 s although the peer is alive.
