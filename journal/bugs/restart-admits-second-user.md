# A restart admitted a second user beside a connected VM

**Found by** an independent tester (a model) of the clients: `restart_admits_second_user.py`. A member of `socket_group` that retried its connection read and wrote a running VM's disk.

**Cause.** The new process listens before `twinblk-holder` hands the VM's connection over, so it knew of no user. The handover checked nobody.

**Fix.** The frontend record names the VM's user, who counts as connected until the VM returns or exits. A VM that has started no ring, or that an earlier release served, has no such record.
So a handover also shuts down the connections of other unprivileged users.

**Limit.** Without a record, a second user has access until the handover, about 50 ms.

**Cost.** If a disk is unplugged while host and holder are down, other unprivileged users are refused until that QEMU exits or the volume is attached again.

**Tests.** `test_socket_access_after_restart.py`. Both failed before.
