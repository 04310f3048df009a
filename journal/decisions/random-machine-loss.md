# Losing a machine in the middle of a recovery

## Problem

[dropped-tail-ignores-mirror-trim](../bugs/dropped-tail-ignores-mirror-trim.md) broke the first promise, and 33,000 random seeds
passed with it. The injector destroys a host only while no volume has a `problem`, or just after a seal, and that host
always returns with an empty device.

## Decision

`RandomMachineLossTest` has no such precondition, and its host stays away. It is a separate test, because the other faults of
the injector need the cluster to become healthy again. Before that fix 9 of 1,500 seeds failed, and 6 of 1,500 with
restarts. After it, none of 3,000 each did. CI runs only 30, so run thousands after a change to recovery.

Its storage variant found nothing. It can fail: with a second node wiped, 21 of 300 seeds did.

## Wrong guesses

- Uniformly chosen faults passed 10,000 seeds with the bug present. A tail is dropped only after five steps in one order,
  so one fault now performs the first four.
- A slow network rarely leaves a tail pending, since a third host still takes it before the seal. A slow device on that
  host does so more often. Even so, only one seed in 50 drops a tail.
