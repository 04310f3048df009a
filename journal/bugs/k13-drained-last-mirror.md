# Writes wait if only a drained host could mirror

The documents already had this limit. The script is `k13_drained_last_mirror.py`. With three hosts, one
drained and one dead, writes wait for `node undrain`. It is in the failure model, because its fix breaks a promise
that protects data.

## The fix that was undone

An owner that had had no mirror for 6 s used a drained host. `node drain` had then said that a host could be
switched off which later held acknowledged writes. Switching it off left them with one copy, and the owner's
next crash refused the volume. The random injector's check of a completed drain had been weakened to match.

## Why both cannot hold

A write is acknowledged only when two hosts have it (I2), and only the owner and the drained host run. So
either the write waits, or the volume depends on the drained host. The command has returned by then, and
nothing tells the cluster when the operator will act on its answer.

| Variant | Why it fails |
|---|---|
| Destage each write before its acknowledgement | A restarted owner still needs the other copy to end the open fragment (I9) |
| The same, and recovery ignores such a fragment's records | If the owner is lost after the switch-off, no copy is left to fence. That equals a partition behind which both hosts still renew the read lease, so a forced attach must wait or permit stale reads (I6) |
| Rely on the seal of the drained host's planned stop | "Can be switched off" includes cutting its power |
| End the drain automatically | The operator has already been told that the host can be switched off |
| Refuse a drain that leaves one possible mirror | A cluster of three hosts could never drain one, which the documents permit |

So every rule that acknowledges a write there needs a third machine to store it and to grant the read lease. Only storage
nodes are left, and that is a second write path without a cache, with a lease protocol of its own.

Waiting loses nothing. The volume's `problem` now names `node undrain`, which ends the wait within 3 s.

## Tests

`DrainedLastMirrorTest.HostStaysUnusedUntilUndrain` checks the promise and the wait. `tests/support/faults/drain_faults.cc` has no exemption again.
