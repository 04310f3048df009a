# Commands were confirmed before any storage node had registered

A lead of an independent tester (a model), reproduced in the simulator. `volume create` succeeded although only etcd had it.

## Cause

An empty set of keepers counted as a write quorum.

## Fix

It no longer does, so the command waits for the first storage node. The manager's unit tests, whose nodes have no journals,
run without replicas by an option that no configuration file can set.

## Test

`FirstKeeperTest.NoCommandIsConfirmedBeforeItRegisters` failed before the fix.
