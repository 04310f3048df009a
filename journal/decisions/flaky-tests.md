# An integration test that failed once

## Problem

On 0b7ffac, one test of the release's integration stage failed in CI. The stage took 599 s, where 150 to 420 s is usual. The
kept end of the log had no name. **The test and its cause are still unknown.** The summary of `scripts/test` now names each
failed test with its first error lines, and a command that times out reports its output.

The duration suggests one of the long timeouts: 400 s for a program or a guest's command, 300 s for `cluster up` or `start`.

## Attempts to reproduce it

No run failed, on 0b7ffac or on commits shortly after it. The machine was never idle, unlike in CI.

| Guess | Runs |
|---|---|
| Any test | The whole suite 8 times: twice through `.ci/run` in a separate clone, once on two cores, once with `random_pauses` |
| A guest hangs in a migration | 48 of each test |
| A guest hangs at boot, or after pauses and added memory | 400 boots with four vCPUs; 98 of the pause test, 58 of the growth test |
| A kernel message splits the console's end marker | 2,098 commands printed nothing else |
| QEMU's emulator omits the memory barriers of a guest with one vCPU, so a notification is lost | 3.7 million reads from 2 to 4 processes, over NBD and vhost-user-blk |
| A node or command that must fail does not exit | 10 to 150 of each such test |
| The restore of an old backup, which had failed before 156b988; the other recent tests | 12 of each |
| The remaining tests of commands, images, security and monitoring | 10 of each |

With pauses of 1.5 to 6 s instead of at most 1 s, 13 tests failed, but each within seconds: a command refused a host or manager
that did not answer. None hung, so a long stall explains a failure, but not that duration.

## A ring stop that the host still answered

`test_guest_survives_a_host_that_ends_during_its_ring_stop` once timed out in its setup, beside compilers: no unread message
appeared. It sent SIGSTOP and paused the guest without waiting. A process stops only once one thread has taken the signal, so the
shard had probably answered already. That cause is inferred, not reproduced. The test now waits for the stop, with the same
assertions, and passed 16 of 16 runs on a saturated machine.

## A learner that etcd could not promote

`QuorumReturnsIfTheOthersRestartBeforeAPromotedMemberAnswers` failed once in CI's ASan stage, in its setup. It took a learner's
published name as proof that the learner had the log, then ended that etcd and paused its successor. But the name is only a forwarded
proposal. With a slow sync the learner had acknowledged nothing, and etcd promotes only at 90% of the leader's index. The product is
not affected, since there the successor runs and catches up.

With 300 ms added to each `fdatasync` of the first etcd (`strace -e inject`), 6 of 6 runs failed at the same line. The setup now waits
for three further entries in the learner's log, and 6 of 6 pass. Without the fix that it guards, 4 of 4 still fail at the last assertion.

## A writer that used the page cache

`test_guest_survives_host_restarts_with_requests_in_flight` once timed out under ASan with three requests in flight instead of four. The host had all three,
and the oldest was a writeback of 32 KiB at offset 0. BusyBox's `dd` drops `O_DIRECT` for sizes below a page: 64 writes and 64 reads of 512 bytes
made 9 requests. So that writer blocked only if it was the one that closed the device last, and otherwise ran on in the page cache.

It now uses 4,608 bytes, for which the same `dd` makes 128 requests. These guests thereby also write partial blocks for the first time.

## A stopped etcd wrapper that ended by SIGHUP (not explained)

`QuorumReturnsIfTheOthersRestartBeforeAPromotedMemberAnswers` failed once, at a load of 110. The wrapper that the test had stopped ended with signal 1, so the learner never caught up. Neither the
product nor the test sends that signal, and a stopped process dies of it only when it is continued. The kernel sends both signals to a process group that becomes orphaned while it has a stopped
member, but the supervisor and the test are in that group and survived. Twelve runs on a busy machine did not reproduce it. The test is unchanged.
