# Compactions invalidated a listing, and queued without bound

Inferred by a model from the code and from a run of etcd alone, in which one compaction of five million keys took 72 s.

**Cause.** Above 512 MiB in use, every manager compacted every 5 s, through the revision of its previous check. Two million snapshots alone have that size. A listing reads at one
revision and takes longer than 5 s, so no manager could start. The call timed out after 10 s while etcd continued, so each manager added compactions faster than etcd ended them.

**Fix.** A manager compacts when the data has grown by 512 MiB over its lowest size since that manager's last compaction. It retains two minutes, six times the target for a start. It waits for
the end of its compaction, with a timeout that grows with the size, so at most one for each manager is queued. The same timeout applies to a defragmentation. etcd's quota rose from 4 to 8 GiB, since
the data has 1.2 GiB, and a lift stores two more copies.

**Rejected.** A key that elects one compacting manager: three compactions for each 512 MiB of garbage cost little, and a key would have to be restored and merged. The first observed size as the
baseline: managers that restart often would then never compact, so each compacts once after its start if etcd is above 512 MiB.

**Test.** `LiveDataAboveTheLimitIsCompactedOnceAndAfterTheRetention`, with real etcd. With the former rule it fails both for the retention and for the second compaction.
`LargeRevisionsAreCompactedLongBeforeTheQuota` now sets the retention to one check interval, as it was before.

**Limits.** etcd's own compaction keeps 10,000 revisions and runs every 5 minutes, so in a storm it can still make one listing repeat. A manager of 38b6b234 keeps the former rule until it is upgraded.
