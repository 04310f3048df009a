# Destage livelocks on a very slow link (partly open)

**Found by.** An independent tester (a model) of [the fix for stalls after a partition](destage-stalls-after-partition.md). Script: `slow_link_livelocks_destage`.

**Symptom.** At 8 Mbit/s to 24 shards, a host sent 89 MB and destaged nothing of 7 MiB.

**Cause.** That fix probed every delayed connection. The ping queues behind the writes, and a connection that transmits
under 1 Mbit/s counts as silent, so it was closed before one message had arrived.

**Fix.** The host first pings on the control channel, and probes only if that fails. The script completes in 28 to 30 s again.

With the ping after 2 s, `MoveUnderLoadTest.WritesRecoverAfterStalledDestageHasFilledTheBudgets` missed with its own seed (0.39 of 0.5), and with none of 14 others.
It now starts after 1 s, which offsets part of the added wait. Then only seed 3 misses (0.435), as it does at commit 3543437. The cause of that miss was not found.

**Still open.** A write that delays all of its shards, or that times out after 30 s, starts the same probe, as it always has. The tester saw that
livelock at 2 Mbit/s to 3 shards. The probe would have to count the bytes that TCP acknowledges, which no stream reports. That was not tried.

**Tests.** `SlowLinkTest.DelayedShardIsNotMistakenForAPartitionedOne`. `WriteThatDelaysEveryShardKeepsItsConnections` is an expected failure.
