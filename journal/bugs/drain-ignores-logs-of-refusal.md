# During a refusal, a drain gave up the only copies of acknowledged writes

**Found by** an independent tester (a model; part: operator's tools), with `drain_ignores_logs_of_refusal`. Two hosts
with the dirty log of a volume that the restore did not list were drained and removed without any flag. `node remove`
did so for a listed, refused volume too.

**Cause.** The drain considered such a log only while a listed volume was unverified, and the removal never did.

**Fix.** Both ask `describe_unrecorded_log`, which also counts a log while the metadata is incomplete. The message names
`--abandon-refusals`, and `--accept-rollback-risk` overrides it for a removal. A host that does not answer counted
as empty until a later fix; it now counts as one with a log, unless it is removed.

**Test.** `JournalLossTest.HostWithTheLogOfAnUnlistedVolumeIsNeitherDrainedNorRemoved`.
