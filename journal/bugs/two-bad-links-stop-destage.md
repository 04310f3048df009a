# Two broken links prevented every eviction

**Found by** an independent tester (a model; part: the core), with `two_bad_links_stop_destage`.

**Symptom.** Each of two hosts lacked its link to one storage node, in different racks. No drive was suspended, and writes stopped.

**Cause.** Reports about two racks counted as one common cause, whoever sent them, and commits waited for an eviction without a limit.

**Fix.** If the reports name several racks, the longest one of a host that names only one rack still counts after 2 s, so the racks take turns.
A commit that no eviction helps within 5 s becomes [partial](commits-wait-for-manager.md).

The first test of those two rules still stalled for over 15 s. One host's replica was evicted, and the other host could not reach one of the two
that remained. A suspended drive that answers the manager now rejoins a group whose running members do not suffice.

**Tests.** `TwoHostsThatEachLackOneLinkCommit`, and `LastingReportsOfHostsThatEachLackOneLinkSuspendOneRackAtATime`.

**Limit.** Two drives in different racks whose own latency rises together are still not suspended. They delay a commit by at most 5 s, unless
they share its root group.
