# Replacing the authority left open connections alone

Found by an independent tester (a model), whose part was operations. The script is
`replaced_authority_keeps_open_connections.py`. Thirty seconds after the last step, an old administrator certificate
deleted a volume, and an old host still wrote.

## Cause

A certificate was verified only in the handshake.

## Fix

Each node connection registers its chain's root key and earliest expiry beside its name, and a thread shuts down those
whose authority has left the file or whose time has passed. It publishes the removed authorities, not the trusted ones,
because another thread may load a new authority first.

The operator API verifies the chain at each call, with a cache of 500 ms, and closes the connection on a failure. An
error alone would lock out a driver with renewed files for good, since gRPC keeps its connection.

## Test

`test_replaced_authority_ends_open_connections`, which fails on 4020294, and `PeerRevocationsTest`.

## Cost

The last step makes every older connection reconnect once. A node whose certificate expires loses its connections at
that moment, instead of at their next break.
