# A record that was corrupt on both copies stopped all writes of its volume

An independent tester (a model) found it in its part `writelog`. The script is `corrupt_record_stops_all_writes`.
Destage stopped, the dirty budget filled, and the overwrite that would have ended this waited too. The part `leads`
showed with `snapshot_behind_corrupt_record_stops_writes` that after a snapshot even an overwrite did not help.

**Cause.** A commit could say that a block has data, is zeroed or is unwritten. It could pass the record only together
with its overwrite, and a span ends at a snapshot.

**Fix.** A map entry has a third state without data, *lost*, whose reads fail. Once the record has failed its checksum on
every copy for 10 s, the span reads it block by block from both copies, and commits only the blocks that neither has as
lost. `volume show` names them, `volume check` counts them, and `volume salvage` lists them.

Marking a block is final, so a device error is treated differently: it must last for 5 minutes, while each copy's device
completes other reads. A host without a device answered a read with the error of its failed start, which can be
"corruption"; it now reports a device error.

**Test.** `UnreadableRecordTest.CorruptRecordFailsOnlyItsBlockUntilThatIsOverwritten`,
`SnapshotBehindACorruptRecordStopsNoWrite` and `CopiesThatAreCorruptInDifferentBlocksLoseNothing`.
`DevicesThatFailAllReadsForLongLoseNothing` guards against a loss that the fix could cause.

**Cost.** Writes can wait for those 10 s. A root that has ever had a lost block sets feature bit 16, which earlier
releases refuse.
