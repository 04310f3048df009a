# `status` overstated the capacity and missed oversubscription

**Found by.** Independent testers (models), who left no script.

**Capacity.** It showed 4,967 while an overwriter that needs 4,500 was oversubscribed. Syncs and journal entries counted as capacity, and
overwrite buffers were rounded down. A shard with a price now subtracts them. In `StormTest.ReportedCapacityIsNearWhatAnOverwriterGets` the excess fell from 13% to 6.5%.
The rest is probably the slack of the less busy devices, which a writer cannot use.

**Oversubscription.** The report needed a floor divisor, which rises only above a backlog of eight reads. In the simulator, readers at depth 16 or 32 got 0.67 to 0.83
of their rates without a report, so a load near that backlog would make the gauge drop at times. A shard now also reports a divisor if reads wait for 90% of the time
and 90% of its work is for volumes below their floors, until either falls to 70%. Pacing does not use that value. Oversubscribed writers and mixed guests
were already reported in every sample. The test is `StormTest.OversubscriptionByAReaderWithAShortQueueIsReportedUntilItsRateFits`.

**Real processes.** On three devices of 1,700 IOPS, a reader that pays for 7,000 at depth 32 was never reported before, and is now from the third second on.

**Still open.** There, an overwriter that gets its paid 1,500 IOPS is reported as oversubscribed in 9 of 70 samples, and in 3 before, with one run each. The median capacity fell only from 5,209
to 5,084. The expected failure is `WriterThatGetsItsRateNearTheCapacityIsNotReportedAsOversubscribed`: up to 15 of 40 samples report it, with nine of twelve seeds, while the writer
has had 0.9 of its rate for three seconds. Its paid rate is at the reported capacity; at 0.9 of that, the simulator gives no report.
