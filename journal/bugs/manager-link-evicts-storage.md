# One manager's broken link evicted a healthy storage node

**Found by.** An independent tester (a model) whose part was "history". Script:
`manager_link_evicts_storage`.

**Symptom.** The node was suspended 7 to 10 times in 30 s, and a second failure then stalled requests for
seconds.

**Cause.** Each manager suspended a shard on its own failed polls.

**Fix.** Each poll carries the outcome of the previous one, and the shards relay it to the other
managers. Failed polls do not count while another manager has reached the shard recently and since they
began, so a real failure is detected as fast as before.

**Rejected.** An indirect ping through another shard would keep a node that no manager can poll.

**Test.** `RecoveryProgressTest.NodeIsSuspendedOnlyIfNoManagerReachesIt`.
