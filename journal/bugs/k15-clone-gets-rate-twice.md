# A clone got its paid rate twice

It was known from earlier testing by a model. The script is `k15_clone_gets_rate_twice`. It got 2,080 IOPS beside an equal
plain volume's 1,030.

**Cause.** The image and the clone's own object each had a pacer with the whole rate.

**Fix.** With the fix of [clone_starves_sibling](clone-starves-sibling.md), image misses use the pacer of the clone's own
object.

**Test.** `TenantRateTest.HalfWrittenCloneGetsTheShareOfAPlainVolume`.

**Hosts with more than four shards.** A pacer belongs to one back thread. Partitions behind another have their
share of the rate in a separate pacer, which added to the clone's whole rate. Their misses are now also charged to the clone's own
pacer, after they complete.

`ImageCacheTest.HalfWrittenCloneGetsShareOfPlainVolumeWithTwoBackThreads` went from 1.31 to 1.41 to between 1.00 and 1.03, for ten seeds.
Its storage nodes now have one shard each. With random counts, one shard's price was 40 times the others', and the ratio followed
the placement of the two small volumes: 0.75 to 1.39, although a trace showed that the clone was charged exactly once for each read.
That remains open, as the expected failure `EqualWeightsGetEqualRatesOnUnequalStorageShards`. A reader pays the price of each shard that it
uses, so a few percent more reads of the expensive one halve its spare rate.
