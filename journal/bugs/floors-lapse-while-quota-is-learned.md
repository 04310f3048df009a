# Floors lapse while a shard learns its disk's quota (open)

Known from the documents. When a saturated disk first exhausts a quota, the worst reader gets 0.40 to 0.64 of its rate for one second.

**Cause.** The disk serves its quota at once and then stalls for the rest of the period. Pacing starts only after several periodic stalls.

**State.** No fix was tried. Pacing after a single stall would limit a healthy disk after each pause, like
[the false quota](k14-overload-seeds.md) that halved goodput.

**Test.** The expected failure `RateControlTest.FloorsHoldWhileAQuotaIsLearned`.
