# Usage counters, labels and renaming

## Counters

A cloud bills by counters that must survive restarts and moves, and must never count a byte twice.

| Where they are stored | Result |
|---|---|
| In the root, with each commit | A volume that only reads commits nothing. `volume list` would read 150,000 roots |
| In etcd, each second | 150,000 writes a second |
| **In the volume's record, with every lease update and each 15 minutes** | 170 writes a second (computed). A crash loses up to 15 minutes |

Lease updates are lost, repeated and late, so an increment cannot be sent. A host sends cumulative counters, and the record keeps the last
eight hosts' values; with two, a tester (a model) lost counts in three quick moves. The first draft took a missing entry for zero. A host that mirrors a volume keeps its counters, so after two other hosts it would have been counted again.
The request therefore also has the values of the previous request, which are the base when the entry is gone.

A migration's source sends no lease update, so it reports separately 2 s after the move, outside the guest's pause.

## Labels

They are in the volume's record, although only managers read them. A restore rebuilds that record from the hosts' journals, but not the name record.
Every lease update then carries them, so they are limited to 2 KiB. The record has a sorted list and no Protobuf map, whose encoding has no fixed order: a restore compares encodings.

## Renaming

A restore concluded from a reused name that its earlier volume had been deleted, and deleted it again. With renames, that destroys data:
rename `db` to `db-old`, give `db` to another volume, and restore from a source that precedes both. It was found by reading, before the command existed.
The restore now keeps that volume as `NAME-ID`. `RenameThatNoReplicaHasSeenDeletesNoVolume` tests it.

Only a detached volume can be renamed, because the name is in its socket paths and NBD URI, which must stay valid across a restart of the host.
