# A manager or etcd member could not be revoked

**Found by** reading the documents; `test_manager_can_be_revoked` was an expected failure.

**Cause.** etcd accepts every manager's and member's certificate, and does not know the revoked names.

**Fix.** etcd checks a revocation list of serial numbers at each handshake. `certificate revoke` reads the serial number from the certificate's file, and adds the
entry `NAME/SERIAL` to the revoked names, so restores merge it and earlier releases keep it like any other. Each member's supervisor copies those entries into the
list every 2 s. The nodes refuse a manager that has such an entry, and ask every manager for the list, since a revoked one would not report itself. A manager
does not commit its own revocation, so one always remains.

**Open connections.** etcd checks them only once. Restarting all members would stop etcd while one is down, and a stolen machine usually is one. So the supervisor
copies etcd's sockets with `pidfd_getfd` and shuts the accepted ones down. Where that call is forbidden, it logs that the member needs a restart.

**Wrong guess.** The first version copied every descriptor. Closing the copy of the node's lock file released the supervisor's own record lock, and
`cluster status` took the member for stopped.

**Found afterwards** by an independent tester (a model), whose part was the metadata. After a loss of etcd, a revoked manager that still ran took every
`metadata restore`, to which no node reported (`revoked_manager_captures_restore.py`). A manager that knows of its revocation now answers no operator. An etcd
member of 4020294 ignores the list, and nothing shows a member's release (`revoked_manager_keeps_previous_etcd.py`), so the upgrade restarts the members.

**Rejected.** etcd's users and roles would have to be enabled during a rolling upgrade, and a manager needs the root role for its maintenance.

**Tests.** `test_manager_revocation.py`, and `ManagerIsRevokedOnlyWithASerialNumber`.

**Cost.** One read of etcd every 2 s for each member, and one poll of each manager, instead of any one, every 3 s for each node. A revocation interrupts every
connection to etcd once.

**A manager that was down during its revocation**, found by an independent tester (a model) with `uninformed_revoked_manager_answers.py`, cannot learn of it, since etcd and the
nodes refuse it. While a `client.toml` listed it first, it reported the health `critical`, and took every restore after a loss of etcd. A manager that has not read the metadata
since its start now marks its status as a partial view, so the client asks the others. A restore fails with `kUnavailable` once no node has contacted its manager for 10 s, so the client
repeats it on the next. Neither needs to know of the revocation, and both cover a manager that is cut off. `test_manager_that_missed_its_revocation_*` was an expected failure.
The cost is those 10 s, and `cluster start` of such a manager waits until its timeout.

**Remains.** etcd checks no list when it connects to a peer, so a member that still runs at its address stays a member until it is replaced. Whoever has such a
certificate can rewrite the metadata until the list is applied.
