# Restarts kept the scrub from the later units

**Found by** an independent tester (a model; part: stripes), by reading. It had no script.

**Symptom.** With hourly restarts and a `scrub_interval` of a day, a day's scrub found 1 of 20 corrupt units.

**Cause.** Only the first group of a pass was random, and each group began at its first unit.

**Fix.** The scrub stores its position in a record at most once a minute, and continues there. Its first unit waits at most a minute, so a drive
with few units makes progress too.

**Test.** `ScrubReachesEveryUnitAlthoughRestartsInterruptEachPass` failed before.
