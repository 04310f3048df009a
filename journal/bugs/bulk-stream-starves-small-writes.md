# Large writes stopped their neighbours' small writes on a saturated cache device

A developer (a model) found it in seed 93 of `twinblk_simulate --overload`. Small volumes got 0.58 to 0.78 of their rates.

**Cause.** A trace of the guests showed that their reads continued, while no small write completed for 3 s. The log's stream
for small records was waiting for a segment. Each checkpoint made two ready, and the bulk stream, which was woken first, took both.
Trims use the small stream too, so they waited for checkpoints.

**Fix.** The two streams get segments in the order in which they began to wait. A fixed priority would only have moved
the starvation to the large writes.

**Test.** `CacheDeviceOverloadTest`, which was an expected failure: 0.78 before, and 0.957 or more for 20 seeds after.

**Wrong guess.** That the read windows or the small dirty budgets were the cause.
