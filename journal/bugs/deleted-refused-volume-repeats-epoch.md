# A deleted, refused volume repeated the epoch of its root lease

**Found by** a model, when `test_abandoned_refusal_ends_the_conversion` timed out in CI. With eight copies at once it
failed in 4 of 16 runs: the deleted source of a salvage never got a working lease, so its conversion never ended.

**Cause.** An unverified record keeps epoch zero, and only its lease counts the epochs of root leases. `hide_volume`
ignored that count, so the hidden record's first lease had the epoch that the salvage had used. The guess is that a host
which had already held that epoch ignored the lease; its log shows no attempt, and the rate fits one host in three.

**Fix.** The hidden record continues from the lease's epoch. The same load then passed 16 of 16 runs.

**Test.** `RefusedVolumeDeletionTest` fails on the epoch without the fix. The simulation did not show the stall itself.
