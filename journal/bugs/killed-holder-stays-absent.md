# A killed `twinblk-holder` was neither replaced nor reported

A lead of an independent tester (a model), without a script. Every later restart of the host then
[hung its paused VMs](k9-paused-vm-host-restart.md).

**Cause.** The host forked the holder once, before its threads started, and never looked at it again.

**Fix.** A thread starts it with `posix_spawn`, waits for its exit, starts the next one at most once a second and gives it every open
connection. It also repeats a connection that did not fit in the channel. The host logs each exit, and a volume with a vhost-user
connection has a `problem` while no holder runs. The holder now has a command line of its own, so a search for the host's no longer matches it.

**Test.** `test_killed_holder_is_replaced_with_its_connections`.

**Remaining.** If the host and the holder end together, no process of ours has the socket, and QEMU sees the close. That stays an expected failure.
