# Two rolled-back logs replaced newer data on the backend

The documents already had this limit. The script is `joint_log_rollback.py`. Both hosts restarted on images
from 3 s earlier, and destaged an old record over the new contents.

## Cause

Recovery consulted only the copies and etcd, which learned of progress every 10 s.

## Fix

Three witnesses now count. `volume destage` stores its trim point in etcd before it succeeds. A registration
also compares the high-water mark that its manager has received but not stored, which is at most 1 s old. And
a batch number includes the committed sequence: if every copy has restarted, recovery reads the versions of
the dirty chunks, and refuses a log that ends before them.

Only a dirty record can hide or replace data on the backend. Asking about the whole volume would cost a call
to every storage shard for each volume after a power loss.

Storing the trim point at first let the copies forget their own, which a restore of the metadata could still
need. They now keep it while their fragment is open.

## Test

`JointRollbackTest` has a case for each witness.

## Silent storage nodes

The first version went on without storage nodes that did not answer, and served old data although they held
the evidence. Recovery now waits for them. So does the seal, and with it a detach;
[sealing first lost data](unverified-seal-discards-log.md).
After a crash of both hosts, a volume with dirty data also needs the placement groups of that data.

No rule serves earlier and is safe. While the storage nodes are silent, a power loss looks the same as a destaged write
followed by a rollback of both logs. Reads of dirty blocks could be stale, clean ones need those nodes anyway, and a write
needs the seal. So G7 holds only together with G3: the volume also depends on its placement groups.

Removing the timeout changed nothing at first: the query for block status reports success when no replica
answers. The check now has [its own query](scattered-dirty-blocks-delay-recovery.md).

## A third host

Those three left 1 to 10 s. Each new fragment now names a witness: a partner that has no copy, preferably in a third rack. The owner sends it
the committed sequence without waiting, and it stores a commit mark in its own log. If only restarted copies end the fragment, recovery asks it.

| Choice | Alternative | Reason |
|---|---|---|
| A host | A manager or a storage node | Its log already stores, reports and frees commit marks, and checks capabilities |
| Named in the fragment | A hash over the hosts | A host knows only its own partners, and another host may recover |
| Four messages at once, then one every 10 ms | One for each commit | A send is the largest cost of a write. A busy volume adds 100 messages a second, and at most as many log entries |
| Recovery waits 0.5 s | It waits for the answer | The loss of a third machine must not stop a volume whose two copies are intact |

So a witness that starts more than 0.5 s after the recovery is not heard, a lost one is replaced only with the next fragment, and two hosts have none.
That is a choice of availability and no impossibility, so `WriteThatOnlyALateWitnessSawIsNotServedStale` was an expected failure.
Its answer becomes a commit mark on the recovering host, so a refusal does not end when the witness goes down.

## An absent or late witness

No rule of recovery closes that case. `LostWitnessTest` builds two runs in which every machine loses power and the witness never returns.
In one, a second write was acknowledged just before, and both copies are rolled back past it. Every device and journal of the other machines, and every value in etcd, has the same bytes in both.
The run without the write must be served, because a volume depends on no third host. It is served after some finite time, and a witness that returns later than that is
as silent until then as a lost one.

This is no proof of impossibility: it holds only for the messages that are sent today. The owner had time to tell another machine. These were the options:

| Option | Result |
|---|---|
| Wait for the witness | A power loss that one machine does not survive refuses volumes with two intact copies |
| Wait only if both hosts have rebooted | Passes the test and `SilentWitnessStopsNeitherWritesNorRecovery`, which only kills processes. It has the same refusals, and misses a restore without a reboot |
| Two witnesses, each with 0.5 s | Passes the test, which isolates one. After a power loss both can be late |
| Two witnesses, and wait for either | Needs four hosts, and makes a volume depend on hosts without a copy |
| Keep asking after the recovery | Reports stale reads after they were served |
| The root's replicas are the witnesses | See below |

This recovery already waits for the root, so its replicas add no dependency, survive one loss and exist in a cluster of two hosts. The owner would send them the fragment's epoch
and committed sequence without waiting, and their answer to the fence would return the highest. The witness host could then be deleted.
The cost needs measuring first: at today's 10 ms, 70,000 busy volumes are 7 million marks a second for each replica, so a host must pack them into one message
for each server, and a server into one synced write. The test would pass unchanged only if that write is durable, or its server still runs, when recovery asks.

## Recovery waits for the witness

The root's replicas were the first recommendation, and arithmetic refuted it. A host's 30 volumes have their 90 replicas on nearly 90 of 300 servers,
so packing saves almost nothing: 9,000 messages a second from each host, and 72,000 to each server.

So recovery now waits for the witness as it does for the root, if only restarted copies end the fragment. `volume show` names the witness.
The wait ends when it answers, even with an empty device, or when it is removed; `node remove` needs `--accept-rollback-risk` while a volume waits.

The earlier objection overrated the cost. A power loss that one host does not survive already needs that same command, for the volumes that had a copy there.
The witness raises their number by half, and adds no step. One case is new: a witness that is down, or drained and switched off, while both copies crash.

`SilentWitnessStopsNeitherWritesNorRecovery` asserted the unsafe behaviour for two crashes. It now has one crash, and
`RecoveryFromTwoCrashesWaitsUntilALostWitnessIsRemoved` has two. In `LostWitnessTest` the witness now returns empty: three devices have lost the write,
and every machine has the bytes of a power loss.

A tester (a model) then drained and removed the witness, which left the open fragment without one while health was `ok`. An owner now opens a new fragment
when its witness is draining or missing and a partner could take over (`RemovedWitnessIsReplaced`).

`node remove` first recognized a dependent volume only by the end that a waiting recovery stores. While both hosts of the log are down, no recovery runs, so the
witness was removed without `--accept-rollback-risk`. The command now asks the copies of each fragment that the host witnesses, and needs the flag unless one
answers from the process that stored the fragment (`WitnessIsNotRemovedWhileBothCopiesAreDown`). Requiring the flag of every witness would be simpler,
but the third of three hosts could then never be removed without it.

## The root in place of a missing witness

Two hosts have no witness, so only the high-water marks in etcd remained, which are up to 10 s old. The same held while a
witness was down. The owner now stores such commits as the root's acknowledged sequence, which recovery already compares with
the log. The arithmetic above does not apply, since only small clusters and the volumes of one failed host do it. It costs a
busy volume ten root commits a second, and leaves about 100 ms, or 1 s after a witness falls silent. The tests are
`RootDetectsTheRollbackInAClusterOfTwoHosts` and `RootDetectsTheRollbackWhileTheWitnessIsDown`.

That fix had a bug: `--accept-rollback-risk` did not overrule the root, so a survivor that lacked an acknowledged write stayed refused.
Recovery now lowers the root's acknowledged sequence to the survivor's end before it seals. Ignoring the root once would not do, since the next
recovery would be refused again. If the root has destaged more than the survivor has, the trim point rises instead, and those writes stay. Keeping the
sequences as dropped records was rejected on paper: a pending snapshot among them would be committed without its writes.
`AcceptedRiskServesASurvivorThatIsOlderThanTheRoot` and `AcceptedRiskServesTheDestagedWritesThatTheSurvivorLacks` failed before.

## An emptied witness

A witness that received a commit and returned empty left up to 10 s, and so did one that started without its device. A second reader (a model)
proposed the fix. The fragment names the witness's device generation, and only that device accepts its marks or answers for it. Any other counts as
absent, so recovery waits for its return or for `--accept-rollback-risk`. `EmptiedWitnessTest` and `LostWitnessTest` failed before.

| Further change | Reason |
|---|---|
| A running owner opens a new fragment within 2 s, and the health is degraded until then | An idle volume would otherwise need an operator at its next two crashes |
| A silent partner or one with a failed device is not chosen, and is given up without a successor | The first version named a silent host's registered device. In seeds 74 and 78 that was a duplicate's, which never returned |
| Recovery does not wait for the witness if the root already refuses the log | A salvage needs the refusal |
| The removal deletes the witness from the fragment | An emptied host is readmitted at once, perhaps before the recovery has seen its removal |
| A restore translates the generation, and a drain takes no mark from another device | The same rule |

The cost: a power loss that empties one cache device now also needs that command for the volumes that the host witnessed. Fragments of earlier
releases name no generation, and keep the old rule until their owner's upgrade seals them.

The other cases of `JointRollbackTest` now roll the witness back instead of wiping it. If the managers have not seen its mark yet, nothing
distinguishes that from a power loss of three hosts: no surviving machine knows of the write. That left 10 s.

## A rolled-back witness

The owner now also stores witnessed commits in the root. Twice a second it checks whether the root has the sequence of the previous check, and otherwise
commits the latest. Each destage stores that sequence too, so a volume that destages twice a second adds nothing, nor does an idle one.
`RolledBackWitnessTest.WritesOfMoreThanASecondAreNotReverted` failed before.

| Choice | Cost if all 70,000 volumes write | Result |
|---|---|---|
| The root, once a second | By arithmetic, 700 synced writes a second for each of 300 servers, and about 60 anchors for each host | Chosen |
| The root, ten times a second | 7,000 for each server, and 30 for each volume, which exceeds many a volume's own destage | Rejected on paper |
| High-water marks in etcd, once a second | One key a second for each host shard, in etcd and on nine replicas | Rejected on paper: the managers are the first bottleneck |

One second remains if three devices are rolled back together, and longer while the root cannot commit. `RolledBackWitnessTest.NoWriteIsReverted` is the expected failure.
The argument below covers only the instant of the acknowledgement, not that window.

## What remains

Take two runs that are equal until images of both caches are taken. In the first, both hosts lose power at that moment. In the second, one more
write is acknowledged, the power fails before any message about it has left the two hosts, and the images are restored.
Every surviving machine then has the same bytes in both runs. Recovery must serve the first (G7), and so it serves the second.
Only a third machine in the path of every write would tell them apart. The guarantees state this as an assumption about devices.

The expected failure `WriteWithoutAnyWitnessIsNotServedStale` cut the power at the instant of the acknowledgement, and still failed with a witness.
Its successor `WriteThatOnlyTheWitnessSawIsNotServedStale` cuts it 1 ms later.

Two weak witnesses are not used. A batch records the sequence at its start, although a streaming writer adds
parts to it later. A manager does not know the unstored marks of the others.

The root's commit would hide the absence of the high-water marks, so `JointRollbackTest.*HighWaterMark*` cut the owner off from the storage nodes. Both fail if the manager ignores the marks.

## Costs

One etcd commit for each `volume destage`, and one query of each storage shard with a dirty chunk after both hosts have crashed.

The script's control, in which both hosts crash and only one is rolled back, is now refused. The manager
detects that rollback after 1 s instead of 10 s, which makes it [a loss with a crash](loss-and-crash-refuse.md).
Ignoring the unstored mark would serve it, but also a joint rollback of writes that were not destaged.
