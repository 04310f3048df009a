# Each member of `socket_group` could open a volume that another user had open

**Found by** reading the documents; `test_socket_access.py` had an expected failure.

**Cause.** The group is the only access control of an export's sockets. Under OpenStack it has three users, and a deployment may give each VM its own.

**Fix.** While an unprivileged user is connected to an export, it refuses other such users. Users who take turns, such as one that fills a volume and a QEMU that then runs it, work as before.

**A bug of the first fix**, found by an independent tester (a model) with `restart_locks_out_unprivileged_vm.py`. Root's connections also excluded every user but
the last one, whom a restart forgot. A mapping that reconnected first thus kept a running VM out. They now exclude nobody (`test_root_keeps_no_user_out`).

**Rejected.** Secret paths: a running VM's is on its command line, and those of existing attachments could not change.

**Test.** `test_second_user_cannot_read_a_volume_that_another_has_open` failed before, and covers both frontends.

**Cost.** Two unprivileged users can no longer have one export open at once.

**Open.** Nothing names the user for whom a volume was attached, so any member can open one that is not in use, that only root uses, or that waits for its VM's reconnection, and then
keeps its VM out (`test_second_user_cannot_read_a_volume_that_only_root_has_open`). VMs that share a user need AppArmor or SELinux. Closing that needs an owner in
`volume attach`, which no existing program passes.
