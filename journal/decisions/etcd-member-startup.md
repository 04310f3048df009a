# Starting etcd members safely

## Problem

etcd votes from whatever disk it finds. With three members, one rolled-back disk plus one member that
merely lagged is a majority that has forgotten a commit. For twinblk a forgotten commit can be the
fragment that says where acknowledged writes are (I1).

## Options

| Option | Result |
|---|---|
| Rejoin as a learner if the others have a quorum, otherwise start normally (the original design) | Covers one restart. In a restart of the whole cluster the two outdated members can elect each other, and the current one then sees a quorum and discards the only current disk. Rejected by this argument, not built |
| The same, but wait some seconds for absent members first | Only delays the same outcome: after a power loss, machines return minutes apart. Not built |
| Wait for every member, compare the last log entries, and start exactly a quorum that includes the most current one | Chosen. That member's vote is needed, and it votes for no shorter log |

The comparison needs the logs before etcd runs, so the wrapper reads etcd's write-ahead log (about
60 lines) and exchanges positions over the client port. etcd's own status call does not help: it
reports the commit index, not the last entry, and a starting member answers nothing until it has had
a quorum.

The cost is availability in a double failure. If one member is dead and a second restarts, stock
etcd recovers, but this one waits for the third member or for the operator. The two cases "the disk
is current" and "the disk is old and the survivor lagged" look the same from the two disks. I9 makes
the same choice for cache devices, and attached volumes keep serving meanwhile.

## What went wrong

- A learner that has just started is silent until it has a quorum. When a voter restarted at that
  moment, its wrapper waited to hear from the learner, and the learner for the voter. The first eight
  fault tests all passed; the deadlock was found by reasoning about a quick rolling restart, and a
  test for it then hung in 4 of 4 runs. Now the child process that promotes the learner also reports
  its position to waiting wrappers: 16 of 16 runs pass.
- The first version removed the member and then set its directory aside, so that no voter would ever
  have an empty disk. A test that restarts members at random moments failed in 1 of 48 runs: the
  removal timed out because another member had just died, the member started from its disk, helped to
  commit its own removal and exited. The directory now goes first. That loses nothing, because the
  others have just shown a quorum without it.
- With that fixed, the same test failed in 4 of 182 runs: a member with an empty directory exits if no
  peer confirms its member list, and after `exec` nothing could retry. The wrapper now runs that step
  in a child process, stops it once it has a log, and only then replaces itself. After that, 350 runs
  with 14 in parallel had no failure (`etcd_test --gtest_filter='*RandomMoments*' --gtest_shuffle
  --gtest_repeat=N`).
- The first version also set the directory aside before a bootstrap. A log whose first record is damaged
  looks empty, so a single member would have started a new cluster silently. It now leaves the
  directory for etcd to reject.

## Smaller choices

- Members with equal logs start together. Otherwise every clean restart of the cluster would pass
  through a configuration of two voters, which tolerates no failure.
- `--strict-reconfig-check` is off, because it refuses a new learner until all voters have been
  connected for 5 s.
- etcd 3.4 never promotes a learner by itself, and the wrapper ends with `exec` so that the process id
  is etcd's. Hence the child process, forked before gRPC starts its threads.

## Figures

Three members on loopback and one disk, on a 32-core machine with a load average of about 30; single
runs. `twinblk volume create` directly after SIGKILL of each member in turn took 68, 523 and 91 ms.
`twinblk cluster up` of the stopped cluster took 0.5 s.
