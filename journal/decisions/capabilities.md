# Limiting a host to its own volumes

## Problem

Hosts and storage nodes checked only the role in a certificate, so any host could read, overwrite,
fence or trim any volume. The check may not involve a manager for each request, nor need one while
volumes merely keep serving.

## Options

Only the last was built.

| Option | Result |
|---|---|
| The server asks a manager once for each peer and volume | A storage shard first meets a volume long after the attach, possibly with the managers down. A mirror that is cut off from them could not be fenced. It also adds a round trip to each failover |
| A MAC with a key that the servers know | Hosts are servers too, and could forge it |
| A signing key in etcd | It would be in every backup and in the storage nodes' replicas |
| The manager signs with its TLS key and attaches its certificate | Chosen. Nothing new is distributed or stored, and a restarted server verifies it with the authority that it already has |

The client sends the capability ahead of the first request on each stream and does not wait for the
answer, since a server starts handlers in arrival order. So it adds no round trip, and no caller
needed a change: both RPC ends find the volume id in the request's type. A new method with a
`volume_id` is checked unless it is exempted.

## Expiry against availability

A capability that expires would end a previous holder's access everywhere, and would also stop every
volume when the managers are down for that long. It carries the lease epoch instead, and a server
keeps only the highest one. [security.md](../../docs/guide/security.md) lists what that leaves open.

## Rotation

Debian's etcd 3.4 reads its certificate for each connection, but its authorities only at start, so a
new authority costs two rolling restarts of etcd. A manager asks each node for its certificate's
lifetime; the certificate of an open connection would still be the one from before a rotation.

## Cost

Thread CPU time of a loop around each function, three runs on a busy 32-core machine.

| Operation | When | Time |
|---|---|---|
| Signing (580 bytes) | Twice for each lease: for the log and for the backend | 25 to 35 µs |
| Verifying | Once for each server and lease | 260 to 384 µs |
| `check_access` with 70,000 entries, 30 in use | Each request | 14 to 22 ns |
| The same with all in use | Each request | 69 to 90 ns |

## What went wrong

- The request for a capability first had a timeout of 2 s. With one manager dead, the slowest attach
  of a simulated burst took 3.25 s against a limit of 3 s. It now starts at 0.5 s, like the map's.
- A migration's destination opens the backend before it has the lease, so its capability had the
  source's version and did not supersede it. It is replaced a second later.

`AccessControlTest` fails without the check, without the signer's role, without the comparison of the
host's name, and if older versions are kept.
