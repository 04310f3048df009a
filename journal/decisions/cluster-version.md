# The cluster version

## Problem

Every release printed `0.1.0`. An independent tester (a model) started the programs of 4020294 in an
upgraded cluster, and all joined with the health `ok`. Commit 377eef83 had already reverted a fix because
an old host could overwrite its commits. About a dozen places each guessed a peer's release from a missing
method or field, and one of them took `kUnsupported` for the confirmation of a deletion. The next changes
of the log, the stripes and their protocols needed one rule instead.

The hard constraint: 38b6b234 is released, and knows nothing of the mechanism. Whatever refuses it must
use a check that it already has.

## What refuses an earlier program

It has three exact version checks: the RPC frame, the device label and each etcd record. So the cluster
version *is* the format version of the frame, the label and `history/generation`. That record was chosen
because every commit of every manager already compares it, so one write both publishes the version and
fences the old managers. It is also in every replica and backup.

| Option | Why not |
|---|---|
| A new etcd key | An old manager ignores it, keeps committing, and counts every finalized node as down |
| A handshake that negotiates per connection | A round trip on each connection, and a second path in each caller. Stored data still needs a cluster-wide decision, since any host may take a lease |
| Feature flags in each message | This is what 38b6b234 had. Nothing stops a rollback after a flag was used |

A new program that has not heard of the finalization sends the same frame version as an old one, and must
be served: it may be a new machine. It marks its requests in the top byte of `call_id`, the only header
field that an old server repeats without reading it. An old program gets an error in its own frame
version, so that its log has the cause. The code is `kUnavailable`: `kAlreadyExists` would make it exit,
but callers of other methods take that, like `kUnsupported`, for an answer.

## When a node may use the version

The first design let a node use the version once etcd had it. That is wrong for the *receiver*: a mirror
could store a record of a new format under its old label, crash, be rolled back, and truncate its log in
the replay, before any peer could refuse it. Responses have the same problem, since recovery and repair
store what they fetch.

| Option | Why not |
|---|---|
| Two phases: all nodes label their devices, then the version is enabled | It must wait for every node, and one of 2,400 is usually down |
| Adopt the version of any peer's frame | The least code. But a device of another cluster, or one compromised host, would finalize its peers for good and cut off every old node |
| Hold the frame until a manager has confirmed the version and the labels have it | Chosen. A node that reaches no manager in that moment is down for its finalized peers |

A node polls a flag every 10 ms until it is finalized, because the frame may arrive on a back thread,
which has no registration. A finalized process has no timer, and pays one comparison for each frame.

## Where the code asks

`EventLoop` is the only object that hosts, back threads, storage nodes and managers all have, and that
the simulator has once for each process. A global would not work in the simulator, and a parameter would
have passed through about 40 constructions of `RpcClient` and `RpcServer`.

## New clusters and emptied etcds

Both look the same to the first manager. If its new record took effect at once, the loss of etcd during an
upgrade would finalize it, and refuse the old nodes whose reports the restore needs. Finalizing a new
cluster automatically after its first registrations would add commits to every start. So the record is
created finalized, and takes effect only with the first group table, as the cluster id in the labels does.
A restore takes the version from its source and the nodes, and not from the manager, which may have
run on another cluster's etcd.

An old manager keeps the unknown fields of a node's record when it registers that node's *next* process.
A plain `version` field would thus survive a rollback. It is stored with the incarnation that it describes.

## The connection holder

Its state file needed no field: a host now refuses any size but 208 bytes, and a later layout is gated
like any format. A holder is always a child of the host binary that started it, and hands over to
whichever host comes next, so it needs no replacement step.

## Fallbacks that stay

`replaces_draining_witnesses` and `reports_removals` are still *sent*: 38b6b234 reads them, and would take
this release for 4020294. `ConnectionGroup` still adopts several users, because a guest of 4020294's time
can still be running. The check of the chunk placement in `TableStore` reads stored data.

## `node check-stop`

The gate was the health `ok`, which one idle host that is down spoils. The check instead asks what would
remain. A group must keep one complete unit more than a read needs: with exactly enough, a failure during
the restart would stop reads. It uses the same comparison of unit digests as the health, so a drive that
has missed writes without knowing it yet does not count.

## Tests

Deleting the fallbacks failed 14 simulations and a fuzz target. Their scripted managers and peers had never
had `ConfirmDeletions`, `GetRootGroup` or `ListDeletedVolumes`, so those tests had run only the path for 4020294.

| Mutation | Test that fails |
|---|---|
| A restore lowers the version | `RestoreOfAnEarlierEtcdKeepsTheFinalization`, `LabelsAloneKeepTheFinalization` |
| An empty etcd's version takes effect at once | `RestoreIntoAnEmptyEtcdDoesNotFinalize` |
| No frame waits for the labels | `NodeWithoutAManagerTakesNoFrameOfTheNewVersion`, and one of `RpcTest` |
| A server serves an earlier program | Only `RpcTest`: in a cluster, that program still rejects the response's version |
| The stop check counts a silent copy | `SilentOwnerBlocksItsMirrorAtOnce` |
| It counts a drive that is catching up | `RestartedStorageNodeCountsOnlyOnceItHasCaughtUp`, once it named the blocker. At first the root groups' blocker hid the mutation |

40 more unfinalized seeds of the random scenario passed. 36 of them finalized, and in 12 a rollback lost
the race and was refused.

The previous release is built from the repository's history, because a committed binary has 170 MB. The
guess that ccache would share most objects with the main build was wrong: nearly every source includes
`event_loop.h` or a changed message. A cold build should cost what one of the program does, about 100 s on
32 cores; that was not measured. With a warm ccache it took 48 s on a busy machine.

## Stalls

The longest stall of a guest in `tests/previous_release`, in ms, with one NBD and one vhost-user guest at
2,000 IOPS. All 14 processes shared 4 CPUs of a 32-core machine with a load average of 60 to 110, so these
are upper bounds. The target is 500 ms.

| Step | Disk | Disk, beside 3 other clusters | tmpfs |
|---|---|---|---|
| Restart of an etcd member | 98 | 524 | 62 |
| Of a manager | 94 | 142 | 57 |
| Of a storage node | 475 | 242 | 114 |
| Of another host | 223 | 223 | 62 |
| Of the guest's own host | **1,118** | **1,752** | **658** |
| Finalization | 37 | 164 | 18 |

The test restarts through `cluster start`, so two programs start in turn. With the host started directly, as
systemd does, 8 restarts between the two releases on tmpfs stalled its guests for 302 to 447 ms. The cache
had 48 MiB; the replay of a full production log was not measured. A stall that is independent of the start
needs the new process to replay the log while the old one still serves.
