# New storage nodes on an emptied etcd block the restore

**Open.** An independent tester (a model) found it on real processes, also at 38b6b234. It loses no data.

**Symptom.** etcd is emptied, and three new storage nodes in three racks start before the original nodes. Every original node is then refused, the health is `ok`,
`metadata restore FILE` rejects the backup's cluster id, and `metadata restore` reports 0 volumes. With the new nodes started last, the restore works.

**Cause.** `ClusterMembership::is_etcd_emptied` is false once a placement map exists, which three racks suffice for. That rule keeps another cluster's nodes from stopping a working one.

**Changed.** The refusal advised an empty state directory without a condition, which would have destroyed the metadata replicas. It now names the emptied etcd first, and the guide has the remedy
that the tester found to work: stop the new nodes, empty etcd again, and restore.

**Not tried.** Letting a cluster that has never had a volume yield to the refused nodes.
