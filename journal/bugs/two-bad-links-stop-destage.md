# Two broken links prevented every eviction

**Found by** an independent tester (a model; part: the core), with `two_bad_links_stop_destage`.

**Symptom.** Each of two hosts lacked its link to one storage node, in different racks. No drive was suspended, and writes stopped.

**Cause.** Reports about two racks counted as one common cause, whoever sent them, and commits waited for an eviction without a limit.

**Fix.** If the reports name several racks, the longest one of a host that names only one rack still counts after 2 s, so the racks take turns.

Two further rules were removed with [partial commits](commits-wait-for-manager.md): a commit skipped a member after 5 s, and a suspended drive rejoined a group
that needed it.

That left two cases. If both drives were in one root group, each host waited up to 16 s until the other's drive had rejoined. A host that lacked links to two racks got no eviction.

**Second fix.** An eviction is the wrong cure for a broken link. After 3 s, a client also sends its request through a member that has answered, and its later requests do so at once.
The protocol is unchanged, since a relayed request is only a late one. A replica accepts it from the other active members, whose roots it merges in any case.

**Tests.** `LastingReportsOfHostsThatEachLackOneLinkSuspendOneRackAtATime`. `TwoHostsThatEachLackOneLinkCommit` (14.8 s before, against a limit of 10 s) and
`HostThatLacksLinksToTwoRacksCommits` failed before the second fix.

**Cost.** One protocol field, which both servers must know. Units are not relayed, so a host still needs links to enough drives for a stripe.

**Still open.** Two drives in different racks whose own latency rises together are not suspended.
