# The rejoin of one etcd member stops the other two

Found by an independent tester (a model) that recorded requests under faults. The script is `etcd_rejoin_stalls_quorum.py`. A
member's machine lost power 0.4 s after SIGTERM. When it returned, no command or failover completed for 29 s. No data is lost.

## Cause

A goroutine dump of the leader shows a defect of etcd 3.4.23. A stopping member answers a pipelined Raft message with the start of
an error response, which ends only when its process exits. The leader reads that body in `pipeline.post` without a way to cancel it.
The returning wrapper removes its old member, and the leader's apply loop waits in `pipeline.stop` for that read. It ends with the
connection: at the next TCP keepalive, within 30 s, or when a hung process ends.

## Fix

The wrapper stays as etcd's parent and takes SIGTERM. It calls `MoveLeader` if its member leads, and then sends SIGKILL, so etcd
never runs its shutdown. Keeping etcd's process id was not possible, because the Go runtime installs its own handler. So a pause
now needs the process group, and a lock on the data directory makes a new start wait for the child of a killed wrapper. That lock
alone failed when the directory was deleted in between, so the start also waits up to 5 s for the port.

## Rejected options

| Option | Why not |
|---|---|
| Stop etcd with SIGKILL alone | It also loses the transfer of leadership, so every planned restart of the leader would cost an election |
| Wait 30 s before the removal | Each restart would leave the cluster without redundancy for that time, and a hung process outlasts it |
| Start from the old disk | The removal is what keeps a rolled-back disk from voting |

## Test

`EtcdMaintenanceTest.RemovalOfAMemberThatHungInItsShutdownStallsNoOther` failed in 10 of 12 runs before the fix. Its first
version never did: an idle leader sends nothing in the few milliseconds between the end of Raft and that of the listener.
