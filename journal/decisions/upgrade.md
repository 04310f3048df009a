# Upgrading across a change of the node protocol

The node protocol changed its version after 0.1.0, so old and new nodes count each other as down.
Running guests had to keep their disks, and the stored data had to open whole.

## The order of restarts

`tests/integration/upgrade_running_guests.py` ran each order with three hosts and six QEMU guests on
one busy machine. The delay is the time after each node's step.

| Order | Delay | Result |
|---|---|---|
| One node at a time: etcd, managers, storage nodes, hosts. 0.1.0 documented this | 4 s | **I/O errors.** The first new host reached the managers but not its old mirror, and refused the volume |
| One at a time: hosts, storage nodes, managers, etcd | 4 s | No error |
| Stop the hosts, restart the rest, start the hosts | 0.5 s | No error |
| | 5 s, 12 s | QEMU paused NBD guests after 60 s. At 12 s they were resumed, and had no error |
| Restart etcd, stop the managers, restart the storage nodes and the hosts, start the managers | 0.5 s, 12 s, 15 s | No error. At 0.5 s, `health` was `ok` 8 to 12 s after the managers stopped |
| | 24 s | QEMU paused two NBD guests, which had no error once resumed |

The first guess was to stop the hosts first and start them last, so that no host meets a peer of the
other version. It passed, but a host that starts long before its mirror meets the same condition as in
the first row, and guests stall for the whole procedure. A host refuses a volume only after its copies
were missing for 10 s *while the managers answer*. Starting the managers last removes that condition
however slowly the machines restart, so that order is the documented one. It was not run on a large
fleet, where registration itself can take longer than 10 s.

## The fixture

| Option | Outcome |
|---|---|
| Build the released commit in the test | A source archive has no history, and the build takes minutes |
| Run the archived cluster on its recorded ports | It collides with other clusters, or needs a network namespace and so privileges |
| Archive the data directories, and let `cluster up` choose ports and certificates | Chosen: 0.8 MB, because each sector repeats a short tag |

etcd still holds the old addresses, and nodes try them until their peers register. The fixture was
therefore written on 127.84.66.1, where no local cluster listens.

With the CRC32C fallback of the block checksum removed, all three tests fail. The first version of the
test assumed that a socket path is hashed only when it is too long, and failed in short directories:
0.1.0 hashes every name of 64 characters.
