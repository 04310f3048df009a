# Block status kept reporting discarded blocks as data

An independent tester (a model) found it in its part `clients`. The script is `block_status_keeps_fallback`. One query during
a stall of the backend decided all later answers.

**Cause.** Chunks whose replicas do not answer within 1.4 s are reported as allocated, and `HoleCache` kept that map until
the next destage.

**Fix.** The map expires one second after its request.

**Test.** `HoleCacheTest.ConservativeAllocationMapIsNotKept`.

**Limit.** An answer during the stall is still conservative, as is one beyond 256 partly written chunks of a storage shard.
