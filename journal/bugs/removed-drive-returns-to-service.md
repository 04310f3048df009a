# A drive that was absent during `drive remove` is used again (open)

**Found by** an independent tester (a model; part: the operator's tools), with `removed_drive_returns_to_service`. Release 4020294 has it too.

**Cause.** The table deletes the entry of an absent drive without groups, with its flags, and then takes the returning drive for a new one.

**Not coded.** The header's deleted ids would need a flag each, which changes the table's format. The guide now says to delete the drive from the node's configuration.

**Test.** `DriveThatWasAbsentDuringItsRemovalStaysUnused` is the expected failure.
