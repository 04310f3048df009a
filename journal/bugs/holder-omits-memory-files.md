# The queues of a NUMA guest halted after its host ended during a migration

A developer (a model) reproduced this documented limit with QEMU: eight NUMA nodes, eight queues, and the driver loaded with an interleaved
memory policy. The host was killed after reads had passed waiting writes, and the guest migrated. Two queues executed freed descriptors on the
destination and halted. With the default policy, all rings of that guest were in one file.

**Cause.** The host sent a connection's files to `twinblk-holder` in one message of at most eight descriptors, and silently omitted the rest.
The holder could not [store the unfinished heads](paused-guest-migrates-without-inflight.md) of the rings in those files.

**Fix.** An update takes as many messages as it needs. The holder applies it with the last, so a kill between two leaves the previous files.

**Test.** `test_unfinished_heads_are_stored_in_every_memory_file`, with 20 files. It also passed with 256, and the NUMA guest finished all its writes.

**Cost.** One descriptor in the holder for each file with a ring. A host starts its own program as the holder, so upgrades are not affected.
