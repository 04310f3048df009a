# `status` overstated the capacity and missed oversubscription

**Found by.** Independent testers (models), who left no script.

**Capacity.** It showed 4,967 while an overwriter that needs 4,500 was oversubscribed. Syncs and journal entries counted as capacity, and
overwrite buffers were rounded down. A shard with a price now subtracts them. In `StormTest.ReportedCapacityIsNearWhatAnOverwriterGets` the excess fell from 13% to 6.5%.
The rest is probably the slack of the less busy devices, which a writer cannot use.

**Oversubscription.** The report needed a floor divisor, which rises only above a backlog of eight reads. In the simulator, readers at depth 16 or 32 got 0.67 to 0.83
of their rates without a report, so a load near that backlog would make the gauge drop at times. A shard now also reports a divisor if reads wait for 90% of the time
and 90% of its work is for volumes below their floors, until either falls to 70%. Pacing does not use that value. Oversubscribed writers and mixed guests
were already reported in every sample. The test is `StormTest.OversubscriptionByAReaderWithAShortQueueIsReportedUntilItsRateFits`.
