# Health was `ok` while a partitioned drive lacked its units

An independent tester (a model; part: the core) found it. Script: `partitioned_member_hides_missing_units`.

A drive that missed writes and could not reach three of its five peers reported that it had caught up. A loss that
health `ok` permits then destroyed the data.

**Cause.** It saw fewer than `k` units of each stripe, and took those for writes in progress for 60 s.

**Fix.** After the arrival timeout, a stripe counts as possibly complete if the listed units and those of silent active
members reach `k`. The member has then not caught up.

**What failed.** The first test asserted the cluster's health, and passed without the fix, because the replicated groups
were degraded anyway. The second healed the host's link, and the simulated network then delivered the delayed writes.

**Test.** `UnlistedMemberTest.MemberThatSeesTooFewUnitsToRebuildItsOwnIsNotCaughtUp`.

**Cost.** None.
