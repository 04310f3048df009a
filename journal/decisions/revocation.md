# Revocation

## Problem

Locking out a stolen machine took a new authority and a restart of every node. The goal is 10 s, on open connections too, across restarts and a restore.

## What is revoked

| Option | Result |
|---|---|
| A signed X.509 revocation list | Needs the authority's key, which should be offline, and the serial numbers, which nothing records |
| A name, for certificates issued before the command | Would let a replacement keep the name. It compares the clocks of two machines, and issuers backdate certificates by unknown amounts |
| **A name** | Needs only the operator API. A replacement needs a new name |

A manager cannot be revoked. Nodes that refused their only manager could never learn of its reinstatement, and its certificate opens etcd anyway.

## How it reaches a connection

| Option | Result |
|---|---|
| A lookup for each request | A lock or an atomic load on the write path, and idle connections stay open |
| A timer for each connection | A storage server has thousands |
| **Each TLS stream registers its socket, and a change calls `shutdown`** | One lock when a connection opens or closes. The owning thread sees an ordinary disconnection |

One shard of each node polls a manager every 3 s, which is 1,900 empty replies a second at 5,600 nodes (computed). The poll has its own connection
and lives in the daemon, so the simulator does not cover it; `test_access_control.py` does.

A node accepts only a higher revision and stores it. A rolled-back etcd therefore reinstates nobody, except at a manager that restarts before the restore.

`node undrain` of a removed node ends only the revocation that `node remove` made. Otherwise "revoke, remove, install a replacement, undrain" would readmit the stolen key without a word.
