# Lifting refusals by merging two histories

## Problem

[The first lift](../bugs/refusal-is-permanent.md) replaced the current records by those from before the refusal, and then
copied back what someone had thought of. Independent testers (models) found eight things that nobody had: new volumes,
new id ranges, deleted images, removed hosts, accepted losses and more. Each fix was another special case or another
reason not to lift.

## Options

| Option | Result |
|---|---|
| Forbid commands after a refusal | A salvage is then impossible |
| Release no data after a refusal, so that a forgotten deletion is harmless | A full backend could not be salvaged volume by volume |
| **Keep the current records, and add the proven former ones** | Chosen. What nobody thought of now stays as the operator last saw it |

## What the merge needed

Both histories number a host's devices, so equal generations can name different ones. The former copies are translated
by format id.

Neither placement map is right alone: the former one lacks the new volumes' writes, and the current one may have served
from outdated replicas. The union of the in-sync replicas looked sufficient, since a catch-up merges all of them. But the
planner evicts a silent one as soon as two others are complete, and those can be the outdated ones. The intersection has
no such case. If it is empty, the restore keeps the refusals and stores the proven records; the returning nodes are then
admitted and merged, and the next restore lifts.

The first lift required a proof of the refusing generation, to know every deletion. That was both too strict
([etcd's intact disk lifted nothing](../bugs/intact-etcd-lifts-nothing.md)) and too weak: a repeated restore supplied the proof
without the knowledge. Positions now have the revision of the latest deletion, so any surviving journal is a witness.

## Test

`RandomRestoreTest.LiftKeepsTheDataAndTheCommandsOfBothHistories` compares every block, rate and deletion with a model.
Before the change, 15 of its first 30 seeds failed. Two of them showed a bug that no tester had found: a lift undid
`volume update`.

Its first 400 seeds found two faults in the new code's surroundings. An interrupted lift had half overwritten etcd, which
held the only copy of the current history, so a lift now stores its whole plan before it applies it. And etcd's old disk
with the old replicas made the refusing generation look like a discarded branch, which brought a deleted volume back.
A later seed showed that an image which only a clone's record proved kept a skipped id, so that its deletion neither freed
its data nor survived the lift.

With the map's merge or the translation of generations disabled, those 30 seeds still passed, so
`LiftWaitsUntilTheOutdatedReplicasHaveMergedTheCurrentOnes` and `LiftFindsTheCopiesOnDevicesThatTheRefusalNumberedDifferently`
cover them. `CloneIsNotLiftedIfTheDeletionOfItsImageWasLost` fails without the deletion's witness.

## Costs

A lift writes every key twice.
