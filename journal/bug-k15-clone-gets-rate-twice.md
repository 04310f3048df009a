# A clone got its paid rate twice

It was known from earlier testing by a model. The script is `k15_clone_gets_rate_twice`. It got 2,080 IOPS beside an equal
plain volume's 1,030.

**Cause.** The image and the clone's own object each had a pacer with the whole rate.

**Fix.** With the fix of [clone_starves_sibling](bug-clone-starves-sibling.md), image misses use the pacer of the clone's own
object.

**Test.** `TenantRateTest.HalfWrittenCloneGetsTheShareOfAPlainVolume`.

**Still open on hosts with more than four shards.** A pacer belongs to one back thread. Partitions behind another have their
share of the rate in a separate pacer, so with eight shards a clone can get 1.5 times its share.
`ImageCacheTest.HalfWrittenCloneGetsShareOfPlainVolumeWithTwoBackThreads` is its expected failure; six seeds gave 0.79 to 1.93.
