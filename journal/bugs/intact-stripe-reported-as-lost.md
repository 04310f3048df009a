# `status` reported intact stripes as lost, and advised deleting them

**Found by** an independent tester (a model), as a `critical` health after partitions on separate machines, and then in `RepairTest`.

**Causes.**

1. A member's first listing after a partition treats every missing unit as overdue, also that of a stripe in transit. No listing followed until its rebuild ended. The stripe was
   committed meanwhile, so its root referenced it while the old listing showed too few units.
2. The check of the root answered "referenced" after any error, so a timeout made an abandoned write a loss.
3. The count includes stripes whose other units are on silent drives, and the advice was the same for those.

**Fix.** A loss needs a listing between two checks that find the stripe referenced. A check that fails gives no answer, unless the map is corrupt or the root is lost. `status` advises to overwrite only if a member with
a proven loss has listed all members and has nothing else to repair, and no dropped drive may return. It now sends the operator to `volume check`, which reads the blocks, and no longer advises a deletion.
No message changed, so an earlier storage node's report still counts, but causes that advice only once its rebuild has ended.

| Considered | Result |
|---|---|
| A root that no group lists gives no answer | `SurvivingUnitsOfLostStripesMove*` then reported no loss at all. It counts as lost once a later listing of all root groups has succeeded |
| One listing after the check | It sees a stripe that was collected in between (`OneCheckOfItsRootProvesNoLoss`) |
| No report at all without an answer of the root | `node abandon` and a drain use the count to find the silent drives that a stripe needs, and the unreadable stripe may be the map itself. Such a stripe counts after a second listing, with the advice to return the drives |
| The proof also for `lacks_only_lost_units` | A drain would wait for an unreachable root. That flag promotes a member and destroys nothing, so it is unchanged |

**Tests.** Three cases of `IncompleteListingTest` fail without the second listing and the proof. `TimeoutIsNoEvidenceOfAReference` and `OverwriteIsAdvisedOnlyIf*` cover the other causes.

**Cost.** A real loss is reported one listing later: 0.5 s in a small group, and up to 40 s in one with 2 million units. The health is `degraded` meanwhile.

## Other advice

All messages, alerts and guides were searched for advice to delete, overwrite, empty, remove, abandon or force.

| Advice | Evidence |
|---|---|
| `node abandon`, `--accept-rollback-risk`, `--accept-metadata-loss`, `--lost-node`, `--abandon-refusals` | Silence, but each names the harmless remedy first, and applies only "if lost" or "destroyed". The operator supplies that fact |
| Overwrite a block of the log, of a flatten or of a conversion | A read of that block has failed on every copy. A timeout is repeated |
| Remove a backup's index or bookkeeping object | A checksum has failed, or the operator confirms the list of backups |
| `volume salvage` | It changes no source |
| `drive remove` for a replaced drive that is down, or an unmounted one | Silence or a missing mount, **without a condition**. Both now say "if it is lost" |
| `volume attach --force` after a refused `--abort` | A stopped host, **without a condition**. It now says "if no VM uses the volume there" |

## A side effect on the rebuild's share

The first version also skipped the wait for a listing of the roots once a volume was known to have none. That changes no verdict, but two rate scenarios failed:
`CatchUpTakesOnlyItsShare` rose from a median of 0.053 to 0.105 (worst 0.13, limit 0.105), and `RebuildProgressesAndReservationsHold/Mixed` got a window of 0.87 on 4 of 24 seeds.
The first guesses, digest sampling and the garbage allowances, were wrong. The volumes of those scenarios have no root, so that wait halves their repair.

The shortcut is removed, so the wait is as before. **Those two scenarios therefore understate what repair takes beside real volumes**, which have roots and never waited;
the figures above are the best estimate. They should get roots when repair gets its fixed share of a link.

That removal had a bug, which a second reader (a model) saw: a volume was noted as unlisted only inside the wait, so the second of two volumes without a root never got a verdict.
`EveryVolumeWithoutARootInOneCheckGetsAVerdict` failed with it.
