# An exited client's write committed after `volume migrate --commit`

A developer (a model) left it as the limit of [an earlier fix](closed-source-write-aborts-migration.md). A cut-off source had admitted
writes of a closed and of an open connection. The open one took the volume back, and both committed, although the destination had
served the closed one's block meanwhile.

**Cause.** The queue was dropped whole or not at all, because records can depend on each other in two ways.

**Fix.** The records of closed connections are dropped singly, and both dependencies are handled:

| Dependency | Rule |
|---|---|
| A partial write contains the rest of an uncommitted record's block | It merges only with a record of its own connection or queue, and otherwise waits for that commit |
| A resend has omitted a write because the dropped record overwrites it | That write fails, with the other uncommitted writes of its connection or queue |

**Rejected.** Restoring the omitted write's data. A third record for the block may have committed meanwhile, and would be undone.

**Tests.** `WriteOfClosedConnectionIsDroppedBesideOneOfAnOpenConnection` and
`PartialWriteOfOpenConnectionContainsNoDataOfClosedConnection` failed before.
`WriteThatADroppedRecordHasSupersededIsNotAcknowledged` covers the second rule.

**Cost.** Partial writes of one block from two queues commit one after the other. The second rule gives an open connection an error,
which takes concurrent writes of one block by two clients, a change of fragment, a move and the exit of one client.
