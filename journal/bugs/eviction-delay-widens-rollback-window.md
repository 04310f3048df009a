# A larger eviction_delay widened the window of undetected rollbacks

**Found by.** An independent tester (a model) whose part was "environment". Script:
`eviction_delay_widens_rollback_window`.

**Symptom.** With `eviction_delay = "10s"`, a joint rollback of all replicas by 35 s was served as
current. With the default, 10 s were.

**Cause.** The interval of the polls and of the stored high-water marks derived from that setting, and a
starting shard saw only the stored mark.

**Fix.** Polls are at most 250 ms apart and marks are stored every 10 s, whatever the setting. Each
manager also remembers the last polled mark, serves it with the map, and stores it at once when that
shard stops answering while others do.

**What remains.** A joint rollback is undetected if it is shorter than one poll, or than 10 s if the
managers restarted too. A poll takes longer while another shard is silent. The devices and etcd then hold
exactly what a power loss at the time of the images leaves, so neither managers nor shards can tell. Only
the host knew of the writes, and it has trimmed them. A durable witness for every write would put etcd on
the destage path, which must work without it. The writing host is [a further witness](k1-joint-replica-rollback.md).

**Cost.** A joint rollback by 0.25 to 10 s now makes its groups lost instead of stale.

**Tests.** `ReplicaRollbackTest.StoredMarksDoNotDependOnEvictionDelay` and
`RunningManagerDetectsJointRollbackOfOnePollInterval`.
