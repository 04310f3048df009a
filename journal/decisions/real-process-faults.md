# Power loss and partitions on one machine

## Problem

SIGKILL keeps unsynced writes, and loopback loses no packet. So no test of real processes could show a missing
sync or a wrong reaction to a partition, and independent testers found bugs with both.

## Options

| Option | Result |
|---|---|
| A network namespace for each node, as the testers used | `cluster up` assumes 127.0.0.1, so it needs a second cluster implementation |
| One namespace, and a group id for each node | Chosen. nftables marks a connection with its opener's group, and every existing fixture works unchanged |
| A FUSE disk in memory | Chosen. It sees `O_DSYNC` and `fsync`, and keeps or drops each unsynced sector |

## What went wrong

The archive of commit 200f777 did not serve at its recorded socket paths. That release hashes `/etc/machine-id`
and the socket directory, and correctly took the test for another machine. A private mount namespace now fixes
both. The second archive failed too, because `cluster down` deletes the links that provide the directory.
