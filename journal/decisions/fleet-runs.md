# What broke with 2,400 real hosts

[fleet-runs.md](../measurements/fleet-before-stripes.md) has the setup and the results. The simulator had passed at
this size, but there a connection costs no CPU time. Nearly everything below follows from that.

## The tooling

One CLI process or one `nbd_history` recorder for each volume would need 70,000 processes. One
thread now drives a rack's 1,170 volumes, and writes the same history format. Every machine derives
the layout from one small file, and all follow one wall-clock schedule, so no coordinator exists.
Volumes that never move are checked where they ran. The first version found exports by listing
sockets, and waited two minutes for stale ones; each machine now records which volumes have moved.

## Findings, in order

| Symptom | Cause | Change | Effect |
|---|---|---|---|
| With 120 hosts on an overloaded machine, storage nodes spent 84% of their time in libcrypto and served almost nothing | A client restarted its attempt after 2 s, and the server still answered each abandoned handshake | Clients wait 20 s once TCP is connected; servers skip closed connections | Not measured alone. Every later run had it |
| Verifying a capability took 406 µs | The signer's certificate was decoded and checked each time | Cache signers | 90 µs |
| The first load on the full fleet logged 7,994 suspensions for slowness in 45 s, and 62,462 volumes had a request above 1 s | A write that waited for a handshake made its host report the node, and each suspension changed the map for 2,700 nodes | Slowness counts only while at most a sixteenth of the nodes, or 8, show it | A restart of the whole fleet, which opens the same connections, ended healthy, with fewer than 540 suspensions |
| 177 seals a second at 3,500 writes a second | Two delayed records, 20 s apart, counted as a second of lag | Require six records | 25 a second at 10,200 writes. The earlier run also opened connections, so this overstates the gain |
| `status` took 4 to 7 s and called hosts down. 3,000 attaches took 40 s | Idle connections closed after 60 s, and a manager needs 10 s of CPU time to reopen 2,400 | Close them after 10 minutes, and let managers ping all hosts slowly | Together: `status` 0.8 s, volumes writable after 3.4 s |
| The replies to those 3,000 attaches still took 28 s | Clients lost their connections and timed out reconnecting. A profile showed Abseil's lock-order checks in gRPC | Turn the checks off | No errors in the next run, but that had freshly restarted managers and took 14.5 s. Unproven |

## Wrong guesses

The libcrypto time looked like capability checks. A loop around each operation showed 0.4 ms for
those and 4 ms for a handshake. The next guess was the custom cipher provider. A debugger showed
P-384, which the machines' system-wide OpenSSL configuration puts first. `openssl speed` gives
1,018 key agreements a second for it, and 24,773 for X25519.

Naming X25519 in the product would remove about three quarters of a handshake's cost. It was not
done: it would override an administrator's choice with a smaller group. All figures include P-384.

## Not tried

Handshakes on a separate thread, one connection instead of two from a host to a storage shard, and a
profile of `volume list` and of the 64-host scale-out run.
