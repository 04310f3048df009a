# A snapshot export stayed away after the lift of a refusal

**Found by** an independent tester (a model) of the fixes, with `lifted_export_is_not_served.py`. The socket was absent 75 s after the lift, while
`snapshot list` showed the export and the health was `ok`.

**Cause.** A host polls its exports only while it has one or a poll has failed. During the refusal it had none, and the lift tells no host. The earlier
tests restarted every host for the lift, which hid this.

**Fix.** A host also reads its exports whenever the metadata's generation changes. That covers any export that a restore brings back, also one that the
refusal's backup did not list. It costs one request for each shard and restore.

**Test.** `RefusalLimitsTest.ExportReturnsWithTheLiftOnAHostThatKeepsRunning` failed without the fix. No further tester has tried to break it.
