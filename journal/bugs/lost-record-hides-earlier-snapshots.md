# A lost commit record made the snapshots before it unreadable

**Found by** reading. Only the snapshots of the checkpoint could be attached or cloned.

**Cause.** Each record names its predecessor, so a lost one hid all records between it and the checkpoint.

**Fix.** A reader whose snapshot is neither in the checkpoint nor in a later record searches the drives' listings, like a salvage. A listed record may be uncommitted, and the next holder may take the same snapshot
with other contents. So a record counts only if its successor names it, or if its holder also committed the lost one. A read-only capability now permits the listing of its volume's units.

**Tests.** `EverySnapshotBeforeTheLostRecordCanBeAttached` was an expected failure, and now also reads them. Without the wider capability it attached the snapshot, whose reads failed; that remains so with storage nodes of an earlier release.
`UncommittedRecordDoesNotReplaceTheLostOne` fails without that rule, and `SnapshotIsExactOrRefusedWhicheverRecordIsLost` loses each stripe in turn.

**Cost.** Each attempt to open a snapshot of the lost record lists all drives, and reads one unit of each stripe since the checkpoint. A host with a clone or an export learns the ids of its ancestors' unreferenced stripes.

**No fix is possible** for a snapshot in or after the lost record, or of a lost checkpoint: only the lost part had the discards and reverts, so any block may be wrong. The last record before a change of the lease is
refused too if its successor is lost, since nothing else shows that it was committed.
