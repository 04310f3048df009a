# Roots, their model and the sweep

**Problem.** A volume's root is its only mutable state. It must survive restarts with old disks, a
reissued epoch and delayed messages, and commits may not need a manager. Two reviews of the design had
found 22 holes, so the protocol was model-checked before its format was fixed. Rejected options that the
model does not cover were rejected by reasoning.

## The model

`tests/simulation/backend/root_model` searches all interleavings of two or three holders, three replicas and a list of up to
three faults. It compares 64-bit hashes of states. Its tests take 2.6 s. The disabled test of larger
bounds covers 42 of them, 25.2 million states, in 28 s, and found no violation. An old disk always has
the initial contents, a replacement is a rejoin, and there is no tombstone. Racks, a spare replica, merges and tombstones
were added later; the figures here are from before that.

| Dropped rule | Shortest violation needs |
|---|---|
| Fence every in-sync replica, not any two | An old disk and an eviction |
| Fence, and write to, joining replicas | A rejoin, a second eviction and an old disk |
| One writer for each epoch | A reissued epoch |
| Never store a lower root | Duplicates alone |
| Write the root back before its use | Three holders and an eviction |
| Acknowledgements count in one version; a restart needs a new version; a source refuses older versions; catch-up carries the fence | Three old disks in turn |
| Rival fences of one epoch cancel each other in a merge | A reissued epoch and three old disks in turn |
| Without an authoritative source, merge all in-sync replicas | Two old disks at once, then the third |
| Keep two replicas in sync | Two evictions and an old disk |
| Check the anchor; delete only by anchored commits; a new holder ends the old one's anchoring | All disks old at once |
| A watermark ends at its own epoch | Nothing |

Three rules are new: joining replicas are fenced too, rival fences cancel, and the anchor is read only
after its store is fenced. One rule proved redundant for fences and commits: requiring an authoritative
answer, because all in-sync replicas answer anyway. Reads need it, so it stays.

The first model chose every fault freely. One eviction and one restart took 6.9 million states, and the
violations that need three faults took up to 14 million or did not finish. Fixed lists of faults, and
delays only where a rule concerns them, brought each below 400,000.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| A restarted replica | Demote it to joining: after a power loss the first to return is demoted, and one that stays down is then among the last two | It stays in sync under a new session, and stores updates without deciding |
| A tombstone's epoch | The next one from etcd. A restore can make that too low, retries need further epochs, and a tombstone on one replica may never be adopted, so the sweep would need a second commit as proof | The highest epoch, with a fixed writer id. Any copy proves that its fence completed |
| Order of creation | The root first: a failed transaction leaves a root whose id goes to another volume | The record, the root, then the anchor. Attach completes the steps |
| Erasing a former replica | When three others have caught up: they may have been rolled back while it was away | After every in-sync member has merged its roots |
| Finding a volume's root group | Asking managers, which forget deleted volumes | Listing every root group |
| `read_root` | One replica: it may be evicted without knowing it | All members, and the lowest authoritative root |

## A joint rollback under a running holder

A test on real processes restarted every server from a copy that was seconds old. The holder's next commit
was accepted, and it trimmed its log. The old drives then lacked earlier stripes, and the current drives
were below the new anchor, so neither could serve the volume.

The model had missed it: there each commit replaced the only live stripe, and a rollback erased none. The
design had even counted it as a gain that a running holder restores its newest root. The model now marks
the roots that such a rollback erases, and finds the loss without the new rule.

| Option | Result |
|---|---|
| Only authoritative replicas check the predecessor | One that has not caught up stores the root, and later vouches for it |
| Each replica refuses without the predecessor | One returning drive could not unblock the other two |
| Chosen: each refuses, and one that has it lets the client repeat without the condition | The condition returns with each group version, so with each restart |

A rollback can also erase a commit's new stripes and no root. An extra commit between the stripes and the
root does not show that, since the rollback may precede it. A check only under a new version of the root
group missed a rollback of unit drives alone. So every commit confirms `k` units of each new stripe, which
costs a round trip and no device operation, and the holder gives up its lease if a stripe is gone.

## Stripes that look lost

Two of the first 200 whole-cluster seeds ended with the health `critical`: repair saw a stripe with too few
units, and no evidence excluded it. An interrupted write or deletion leaves that, and an idle volume never
commits the checkpoint that would cover it. Forcing a checkpoint needs a lease holder, and persisting recent
deletions misses interrupted writes. Repair now asks whether the current root needs such a stripe. If not,
it keeps the units and reports nothing, unless members in two racks are silent.

## Tests

30,000 seeds of `RootRandomFaultsTest` pass. Two earlier failures were in its fault model, not in the
register. Seed 4555 destroyed a second drive while the first was still a joining member. Seed 9691
destroyed a drive during another's eviction and restarted the third, which by design waits for an operator.

| Mutation | A test that fails |
|---|---|
| A fence of the same epoch is granted | `EpochIsAcquiredOnlyOnce` |
| A lower root is stored (counterexample 18) | `DelayedDuplicateDoesNotLowerRoot` |
| Rival fences do not cancel | `RivalFencesOfOneEpochCancelEachOther` |
| The session is ignored (7) | `RestartedReplicaWaitsForNewGroupVersion` |
| No catch-up (7) | `OldDisksInTurnKeepRootAndFence` |
| Any one source suffices | `TwoOldDisksDoNotCatchUpFromEachOther` |
| Older versions are accepted; joining members are skipped; the lowest root is adopted | `CompletedCommitsFormOneChain` |
| Reads count replicas that have not caught up | `OldDiskDoesNotAnswerReadsBeforeItCatchesUp` |
| The anchor is ignored; erasure without a hand-over | `RootBelowAnchorIsRefusedUntilCurrentDriveReturns` |
| Repair reports unreferenced stripes; a restarted replacement verifies nothing | `RemainderOfUnreferencedStripeIsKeptButNotReported`, `RestartedReplacementVerifiesItsUnitsBeforeItIsCaughtUp` |
| The sweep trusts any tombstone flag, or uses a checkpoint only once | `TombstoneFlagUnderLeaseEpochIsNoEvidence`, `DeletesLateUnitOfFencedWriter` |
| Eviction below two; promotion before the catch-up | At first none. Now `EvictsOnlyIfTwoInSyncMembersRun` and `DrainWaitsForCatchUpUnderCurrentVersionAndSession` |

## Open

- The sweep's rates are constants, not measured at scale. By calculation, listing 3,600 root groups takes
  6 minutes, and reading 70,000 changed checkpoints of 250 GB volumes takes 5 hours.
- Repair loads a checkpoint for each volume that it asks about, and caches only 524,288 stripe ids. That
  will limit the rebuild of a large drive.
- Each shard keeps an entry for every volume that ever existed.
- A restore that loses a pending tombstone leaks that volume's stripes.
- With clones, a tombstone may be committed only after an ordinary commit has shown that no reference is left.
