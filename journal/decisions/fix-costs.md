# What the fixes cost

## After commit 4020294

`bench/performance.py single-write --duration 5` and `full-host --duration 10`, over vhost-user on the emulated drive, alternately on an otherwise idle 32-core AMD EPYC
virtual machine. 4 KiB writes in µs, as p50 / p99. The last column is how long the virtual CPUs waited for the hypervisor.

| Commit | `single-write` | `full-host` | Served of 60,246 | Worst window | Wait |
|---|---|---|---|---|---|
| 4020294 | 54 / 114 | 6.0 s / 10.9 s | 30,742 | 0 | 380 s |
| 5a5156be | 56 / 112 | 5.6 s / 10.9 s | 37,712 | 0.06 | 400 s |
| 4020294 | 59 / 111 | 218 / 1,319 | 60,242 | 0.95 | 3 s |
| 5a5156be | 52 / 102 | 164 / 1,163 | 60,246 | 0.95 | 1 s |
| 4020294 | 54 / 111 | 179 / 1,106 | 60,244 | 0.96 | 1 s |
| 5a5156be | 56 / 111 | 211 / 1,139 | 60,245 | 0.95 | 10 s |
| 4020294 | 59 / 122 | 528 / 1.4 s | 57,463 | 0.46 | 26 s |
| 05ee76df | 51 / 107 | 6.0 s / 10.9 s | 23,717 | 0 | 361 s |
| 4020294 | 72 / 156 | 242 / 1,425 | 60,242 | 0.94 | 70 s |
| 05ee76df | 52 / 113 | 190 / 1,229 | 60,244 | 0.95 | 1 s |
| 4020294 | 52 / 106 | 183 / 1,278 | 60,242 | 0.95 | 1 s |
| 05ee76df | 52 / 108 | 152 / 1,073 | 60,244 | 0.96 | 1 s |
| 4020294 | 60 / 118 | 158 / 975 | 60,242 | 0.95 | 4 s |
| 5e7d785a | 53 / 110 | 188 / 1,180 | 60,240 | 0.95 | 3 s |
| 4020294 | 52 / 100 | 111 / 520 | 60,244 | 0.95 | 1 s |
| 5e7d785a | 52 / 97 | 202 / 1,311 | 60,243 | 0.95 | 2 s |
| 4020294 | 55 / 118 | 182 / 1,122 | 60,241 | 0.95 | 3 s |
| 5e7d785a | 48 / 96 | 164 / 1,065 | 60,246 | 0.94 | 1 s |
| 4020294 | 52 / 121 | 148 / 877 | 60,245 | 0.95 | 1 s |
| 286de87f | 53 / 106 | 152 / 877 | 60,244 | 0.95 | 1 s |
| 4020294 | 52 / 95 | 195 / 1,090 | 60,242 | 0.95 | 2 s |
| 286de87f | 53 / 105 | 180 / 1,028 | 60,247 | 0.95 | 1 s |
| 4020294 | 52 / 102 | 177 / 1,073 | 60,245 | 0.95 | 3 s |
| 286de87f | 53 / 104 | 203 / 1,229 | 60,245 | 0.95 | 1 s |

The ranges overlap. The full host's median p99 is 21% higher with 5e7d785a, and 4% lower with 286de87f, whose storage nodes use 7% more CPU time. Three runs establish none of that. Both versions collapse when the hypervisor withholds CPU time, since a full host has no margin.

Each bug's file has its other costs. The largest are that an incremental backup reads all the data that it reuses, that a volume without a witness commits its root ten times a
second, and that a saturated backend delivers about 3% less in simulation. Every writing volume commits its root once a second: on slow drives, 100 slow writers thereby took 13% from a saturating
reader. With four racks that are 65 to 80% full, the reserve for dirty data took a quarter from a fast writer. A tester (a model) measured both once or twice, on a busy machine.

The other sections are about the fixes after commit 200f777.

## Write latency

`bench/performance.py --protocol vhost-user SCENARIO --medium MEDIUM`, for 8 s (`full-host`) or 3 s, alternately on a
32-core AMD EPYC virtual machine. 4 KiB writes in µs, as p50 / p99. The last column is how long the virtual CPUs waited
for the hypervisor.

| Commit | `full-host`, tmpfs | `depth-1`, tmpfs | `depth-1`, disk | Wait |
|---|---|---|---|---|
| 200f777 | 1,518,338 / 6,274,679 | 110 / 3,097 | 469 / 3,162 | 240 s |
| 1dfcd47 | 78 / 250 | 94 / 171 | 362 / 766 | 72 s |
| 200f777 | 77 / 9,765 | 103 / 198 | 371 / 537 | 31 s |
| 1dfcd47 | 96 / 3,637 | 83 / 163 | 362 / 709 | 21 s |
| 200f777 | 77 / 506 | 79 / 155 | 350 / 627 | 8 s |
| 1dfcd47 | 65 / 206 | 77 / 153 | 313 / 578 | 0.4 s |

The ranges overlap, so no cost is visible. The noise would hide one of a fifth in the median, and any in the p99.
An earlier series of `full-host` with 816e01f had waits of 45 to 342 s, and a p99 of 5 ms to 10 s across both versions.

## Availability

| Cost | Reason |
|---|---|
| A planned stop has no fixed limit while its seals make progress | [planned-stop-misses-seal](../bugs/planned-stop-misses-seal.md) |
| After both hosts crash, a volume with dirty data waits for its storage nodes | [joint-log-rollback](../bugs/joint-log-rollback.md) |
| Reads of a tail with one copy wait until a second host or the backend has it | [lost-pending-tail-needs-operator](../bugs/lost-pending-tail-needs-operator.md) |
| Without a write quorum of metadata replicas, every command takes effect but times out | [restore-undoes-confirmed-commands](../bugs/restore-undoes-confirmed-commands.md) |
| With a small dirty budget on a saturated backend, writes above the paid rate are delayed before half of the budget | [k14-small-budget-storage-failure](../bugs/k14-small-budget-storage-failure.md) |
| `node remove` of a stopped storage node can need `--accept-rollback-risk` | [drain-ignores-retained-copy](../bugs/drain-ignores-retained-copy.md) |
| A read stays at a storage node for 10 s or more while that node completes other reads | [read-retry-livelock](../bugs/read-retry-livelock.md) |
| A short rollback of one log, with a crash of both hosts, refuses the volume | [joint-log-rollback](../bugs/joint-log-rollback.md) |
| A host limits the mappings of all frontends together | [frontend-exhausts-address-space](../bugs/frontend-exhausts-address-space.md) |
| A manager runs no command while its standard error is blocked | [blocked-log-loses-audit-lines](../bugs/blocked-log-loses-audit-lines.md) |
| A command takes three more round trips and a sync on the metadata replicas | [abandoned-delete-hits-new-volume](../bugs/abandoned-delete-hits-new-volume.md), [restore-undoes-confirmed-commands](../bugs/restore-undoes-confirmed-commands.md) |
| A source host's restart stalls a migrating vhost-user disk for the rest of the memory copy | [host-end-loses-dirty-log](../bugs/host-end-loses-dirty-log.md) |
| A read of a block that is bad everywhere, and so a salvage, waits for a stopped holder | [rebuilt-bad-block-fails-reads](../bugs/rebuilt-bad-block-fails-reads.md) |
| Added storage nodes confirm no command while most earlier replicas are down | [added-keepers-split-write-quorum](../bugs/added-keepers-split-write-quorum.md) |
| After both hosts crash, dirty data in a group without devices makes the whole volume wait | [absent-group-hides-newer-data](../bugs/absent-group-hides-newer-data.md) |
| Discards beyond half of the dirty budget take as long as their destage | [waiting-discard-stalls-writes](../bugs/waiting-discard-stalls-writes.md) |
| Overwrites take 8% (4 KiB) to 33% (16 KiB and more) more storage device operations, by arithmetic | [torn-block-on-every-replica](../bugs/torn-block-on-every-replica.md) |
| A failover within 2.5 s of a manager's start or an etcd outage takes another round trip, or 300 ms without a quorum of metadata replicas | [fenced-host-precedes-witness](../bugs/fenced-host-precedes-witness.md) |
| A restore waits for nodes that joined in a discarded history, and for the upgrade of old storage nodes | [restore-skips-added-nodes](../bugs/restore-skips-added-nodes.md), [restore-during-upgrade-loses-writes](../bugs/restore-during-upgrade-loses-writes.md) |
| After a restore with a lost storage node, reads of uncompared groups wait for any other silent node | [lost-plus-paused-node-serves-stale](../bugs/lost-plus-paused-node-serves-stale.md) |
| While a group is lost, moved groups keep a fourth replica | [temporary-devices-leave-groups-unreadable](../bugs/temporary-devices-leave-groups-unreadable.md) |
| A half-closed NBD client of a migration's source gets errors for writes that had not committed at the move | [closed-source-write-aborts-migration](../bugs/closed-source-write-aborts-migration.md) |
| Checkpoints and the catch-up of scattered blocks take longer on a saturated device, the latter by 19% in its test | [checkpoint-takes-paid-rate](../bugs/checkpoint-takes-paid-rate.md) |

## Promises with a new condition

A second reader (a model) compared the documents with those of 200f777. Besides the waits above and the README's known issues:

| At 200f777 | Now |
|---|---|
| Deleting an absent volume succeeds | Not an unlisted name while a restore's refusal is open |
| `volume salvage` can be repeated | It fails if the earlier copy differs or was attached |
| A drain returns when the node can be switched off | It also waits for a stopped node that may have a block's only intact copy |
| A migration's source retakes a released lease after 2 s | After 3 s if the destination runs but reaches no manager |
| A closed connection's writes have 2 s to be admitted | They have no fixed time, and can fail in a migration |
| A frontend can map 8 TiB | Within the host's budgets |
| A stream gets read-ahead | Not while it skips more than a block in 16 |
| A host exits without its device; `--check` runs anywhere | It starts without it; `--check` needs the node's machine |
| The target for a pause in a mass migration is 100 ms on one page and 106 ms on another | 100 ms and two round trips |

## Bugs in the fixes

Independent testers (models) read each batch of fixes and attacked it on real processes. Every batch had passed its
own tests, and random faults found nothing in it. Reading found four fixes that lost data or answered wrongly:
[dropped-record-zeroes-image](../bugs/dropped-record-zeroes-image.md),
[stale-size-padding-erases-write](../bugs/stale-size-padding-erases-write.md),
[half-closed-nbd-overwrites-reconnect](../bugs/half-closed-nbd-overwrites-reconnect.md) and
[lifted-clone-reads-zeroes](../bugs/lifted-clone-reads-zeroes.md). The middle two came from fixes of minor errors, so a
small fix needs a second reader as much as a large one.

Later batches repeated this. [lift-drops-new-placement-map](../bugs/lift-drops-new-placement-map.md) read zeroes although a
random model test covered the lift, and [unverified-seal-discards-log](../bugs/unverified-seal-discards-log.md) lost a write
after a rollback had been detected. Fixes that make something wait for evidence most often added a stall elsewhere.
[rebuilt-bad-block-fails-reads](../bugs/rebuilt-bad-block-fails-reads.md) turned one error into a wait, and caused three such bugs.

In the last batch, testers found seven regressions in about 30 fixes. Six were corrected, and the fix of
[busy-slow-mirror-is-kept](../bugs/busy-slow-mirror-is-kept.md) was reverted. Five of the seven showed only on a slow link or device.
