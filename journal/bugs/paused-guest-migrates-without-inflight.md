# A migration after a host's end executed freed descriptors

An independent tester (a model) found it. The script is `paused_guest_migrates_without_inflight`. A VM that was paused during a host
restart migrated, and its queue halted on the destination. The README had listed the same cause as a bug of QEMU before 10.1.

**Cause.** If no host answers a ring stop, QEMU takes the used index for the position. Requests complete out of order, so that
is right only together with the inflight region, which QEMU does not migrate.

**Fix.** The host gives the [holder](k9-paused-vm-host-restart.md) the locations and files of each started ring. After the host has ended, and before it
answers or closes the connection, the holder stores the unfinished heads in the available ring, unless they are there already. The used index is
then the right position, also for a destination of an earlier release. [The first fix](kill-during-ring-swap-loses-request.md) did this at each completion.

**Test.** `LostInflightRegionTest` and `test_write_that_reads_have_passed_migrates_after_its_host_is_killed`.

**Cost.** The host keeps a descriptor for each mapping. The specification says that only the driver writes that ring. A driver that
fills it once and never again could break at a host's restart; Linux stores every entry. Nothing is stored if the holder ends too (`killed_holder_loses_requests`).

**Alternatives.** Completing in order would make reads wait for throttled writes. Listing the requests in the unpublished part of the used ring needs a marker that
each completion overwrites. Refusing `migrate --to` would not cover a host that ends later.

**Remaining.** With `--crash-first`, the VM is paused while its host is down. QEMU then starts the rings when it reconnects and does not stop
them for the migration, so the destination's QEMU rejects the state and exits. The host cannot tell that VM from a running one. The
volume stays on the source. `test_guest_that_is_paused_while_its_host_is_down_migrates` is an expected failure.

**Later.** The holder now [hands every connection to the next host](../decisions/connection-handover.md). That entry has what remains.
