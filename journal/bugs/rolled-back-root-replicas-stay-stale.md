# A root kept one current copy while the health was `ok`

**Found by** reading (see [rolled-back-root-replica-votes.md](rolled-back-root-replica-votes.md)), and shown on real processes by an
independent tester (a model; part: record) with `rolled_back_root_replicas_stay_stale`.

**Symptom.** Two replicas were rolled back while the third was away. It returned, the health became `ok`, and its next failure lost the
volume. A corrupt end of the metadata log on two drives is the same rollback.

**Cause.** A replica merged others only once after its start, and the health counted caught-up members without regard to their contents.

**Fix.** As in 325b60fc, each member merges all active members under every version of the group. Two things are new. A member reports
`is_merging` until it has done so, and the health needs three racks without it. A merge writes only the slots that change.

Comparing digests of the roots was rejected by reasoning: they differ during every commit, and for good after an interrupted one.

**Tests.** `ReturningMemberRestoresTheRootOnRolledBackMembers` is restored. `HealthyGroupHasTheRootOfAMemberThatMissedAJointRollback` failed
before. The model check finds a stale replica in a healthy group without the new report (`ReturnAfterJointRollback`).

**Cost.** Each version of a group lists its roots six times. If storage nodes cannot reach each other then, the health is `degraded`.
The rate simulations without margin failed again, as with both earlier fixes.
