# A drain called a host empty while it served an attached snapshot

An independent tester (a model) found it in its part `operations`. The script is `drain_ignores_snapshot_exports`.
The removal succeeded too, and the reader then got neither data nor an error.

**Cause.** Both commands consulted only the volumes' records.

**Fix.** An attached snapshot blocks both, and so does an unreadable record that may name the host. A draining host gets
no new export. The drain ends a backup's export, whose client then continues through another host.

**Test.** `DrainDependentsTest.AttachedSnapshotBlocksTheDrainAndTheRemovalOfItsHost` and
`UnparsableVolumeRecordBlocksTheDrainOfItsHost`.
