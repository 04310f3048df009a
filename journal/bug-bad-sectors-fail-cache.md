# A cache device with bad sectors stays failed (open)

**Found by.** Simulator seed 2165791, the only failure among seeds 2100001 to 2200000 at commit eee1a61.

**Symptom.** The injector damaged over a dozen blocks of one cache device, the first one included. The volume was destaged and moved.
A minute later, `status` still said that the device had completed no read for 10 s, and health stayed `degraded`.

**Probable cause, not traced.** Only a successful read ends that state, and no later read succeeded. Whether such a device should count
as failed, which would make the checker wrong, is undecided. No fix was tried.

**Test.** `DamagedCacheTest.HealthRecoversWithoutARestart` runs that seed as an expected failure.
