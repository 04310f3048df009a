# A planned stop after a move lost the billing counters

An independent tester (a model) found it in its part `operations`. The script is `planned_stop_after_move_loses_usage`.
All that the source had counted since its last report was lost.

**Cause.** A host stored those counts 2 s after the move, and neither the stop nor the drain waited for that.

**Fix.** A planned stop stores them. `node drain` and `node remove` wait while a host that answers reports unstored counts.

**Test.** `DrainDependentsTest.PlannedStopStoresTheUsageOfAVolumeThatHasMoved` and `DrainWaitsForTheUsageOfAVolumeThatHasMoved`.

**Cost.** A drain right after a move takes about 2 s longer. A stop while no manager answers still loses the counts.
