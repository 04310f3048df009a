# Leads about roots and drives

Independent testers (models) noted these by reading. One needed a change.

| Lead | Result |
|---|---|
| `cache-shard-count` is written without a sync | True. A power loss could leave it empty, and a later start with a failed cache device would use the configured count. It is now replaced atomically. No test: the state directory is not on a device that the tests can cut |
| A corrupt end of a drive's log is a silent rollback (K55) | It equals a torn write: a frame that a power loss tore, and an acknowledged one whose pages decay to the same bytes, leave identical drives, and the first must start. So every start counts as a possible rollback. With two such drives the volume is refused until the third answers, and with three it stays refused; no old data is served (`CorruptEndsOfTwoLogs*`). A second copy of the log's end would only turn the rollback of one update into the failure of the drive |
| A destage skips a full drive | The stripe survives the loss of each rack, and the health is not `ok` meanwhile (`SkippedDriveTest`) |
| A lost block of a busy volume is retried for ever | Refuted: the error names the lost stripe, which no collection moves, so it repeats (`LostSnapshotBlockTest`) |
| `may_lack_commits()` blocks the read of an unchanged root | That code went with [partial commits](commits-wait-for-manager.md) |
| A reused volume id is deleted by the sweep | A replica answers for a deleted id with the tombstone, so the volume is refused before its first write (`expect_tombstone` in `VolumeChurnTest`). Reuse needs an undetected rollback of etcd. A drive that has not learned the range yet could still accept the root |
| An old replica learns no deleted ranges in a rolling upgrade | By reading: every round includes a new replica, whose tombstone fails it. The old one keeps the space until it is upgraded and exchanges ranges |
| A unit of another index is erased before its successor is written | By reading: no reader or rebuild can use that unit, and the sources of its successor stay. On an outgoing drive, such a unit still enters the listing, so a stripe that only it has is reported as lost and blocks the release |
| `PieceRead` never asks a member again, or gives up on slow links | Both were fixed before: it retries missing members, and waits for a drive's table (`HostWithAnOldTableOnSlowLinksFindsMovedUnits`) |
| A restarted drive copies a deleted stripe back, and a rebuild copies a wrong page of its only source (K82) | By reading, neither loses data or answers wrongly. The stripe takes space until the next checkpoint excludes it. The copy is marked as damaged, readers reject the page, and a verified unit replaces it |
