# A rolled-back etcd answered queries before its detection

**Found by** seed 293 of `RandomMaintenanceTest`: 15 ms after etcd returned from an old snapshot, `volume attach` said that a confirmed volume does not
exist. `volume list` omitted it as well. The manual promises that commands fail while a running node has seen a revision that etcd lacks.

**Cause.** Running nodes take up to 2.5 s to report their positions. A successful change asks the metadata replicas before it returns, and so does a lease
update in that time. A query and a failed command asked nobody.

**Fix.** In the first 2.5 s of a term, every other answer waits for one poll of the replicas' positions, which all commands of that term share. The check
follows the attempt, because a term can begin during it.

**Cost.** In those 2.5 s a query takes one more read of etcd, and the first one up to 300 ms if no quorum of the replicas answers.

**Test.** `EarlyAnswerTest`. The list and the attach failed without the fix; the deletion passed already. There is no script, since the window is short on
real processes.
