# Two broken links prevented every eviction

**Found by** an independent tester (a model; part: the core), with `two_bad_links_stop_destage`.

**Symptom.** Each of two hosts lacked its link to one storage node, in different racks. No drive was suspended, and writes stopped.

**Cause.** Reports about two racks counted as one common cause, whoever sent them, and commits waited for an eviction without a limit.

**Fix.** If the reports name several racks, the longest one of a host that names only one rack still counts after 2 s, so the racks take turns.

Two further rules were removed with [partial commits](commits-wait-for-manager.md): a commit skipped a member after 5 s, and a suspended drive rejoined a group
that needed it.

**Tests.** `LastingReportsOfHostsThatEachLackOneLinkSuspendOneRackAtATime`. In `TwoHostsThatEachLackOneLinkCommit` every write completes, where one
did not before; its latency is an expected failure.

**Still open.** If both drives are in one root group, each host waits until the other's drive has rejoined, and a suspension lasts up to 16 s. A host that
lacks links to two racks gets no eviction. Two drives in different racks whose own latency rises together are not suspended.
