# A guest that only read hung when its migration's other host died

**Found by** an independent tester (a model; part: clients). [The first response](open-migration-lacks-diagnosis.md) only named the command that ends the wait.

**Cause.** The host without the attachment forwards its reads, and had no other source. Three earlier ideas looked for evidence that the reader's guest runs, in order to move the volume, and each
could take it from the guest that does run.

**Fix.** A read needs the lease, not the attachment. The silent host's mirror already takes the lease, destages the log and releases it. A host with an unanswered forwarded read then takes it in the same way,
if the managers cannot reach the holder, and reads from the backend. The phase does not change, and the attached host takes the lease back when it returns, as from a mirror. So a wrong guess costs nothing.

- No copy renews a lease without a fragment. Each read is therefore returned only after a linearizable read of the record shows the same lease. Without that, `ReaderThatHasNotLearnedOfTheSourcesReturn*` reads stale data.
- The attached host may hold a write of a closed connection, which must not follow the reader's read (I11). It dropped such writes only after a move, and now also when it regains the lease
  (`WriteOfClosedConnectionDoesNotFollowAReadUnder*`). Hosts of 38b6b234 do not, so a reader takes the lease only once the upgrade is finalized.

| Rejected on paper | Why |
|---|---|
| The Nova driver commits at the switchover | It helps no user of QEMU or libvirt, and not before that call |
| Serve before the log is empty | The rules for a [pending tail](../../docs/design/failover.md#the-tail) assume that only an open fragment serves reads |
| Open a fragment, whose copies renew the lease | Only the attached host may, and a seal of its fragments decides the migration |

**Tests.** `DestinationReadsWhileTheSourceIsCutOff*` was an expected failure. Others cover a dead destination, a reader that is the mirror, a cut link, an abort and an unfinalized upgrade.
`test_reader_is_served_while_the_other_host_is_dead` shows both directions on real processes. Random seeds 9100001 to 9100800 passed, and served 196 reads this way.

**Cost.** The first read waits for the takeover, the destage of the backlog, and 1.5 s more. Each later one waits for a manager, in up to 100 rounds a second for the volume, and while none answers.

**Limit.** A source that waits only for the writes that it repeats after a reconnection still needs `--abort`.
