# Several NBD clients that stopped reading delayed the volume's other clients

**Found by.** An independent tester (a model) of the clients: `stalled_nbd_clients_block_others.py`.

**Symptom.** Behind twelve clients that each requested 32 MiB and did not read it, another client's 4 KiB read took 12.5 s.

**Cause.** The volume's memory budget is one queue. Stalled requests leave it two at a time, and beyond 256 MiB only after 5 s.

**Fix.** Each connection has a reserve of 2 MiB outside that budget. It uses it while the budget is exhausted and another connection has unread replies or an incomplete payload.

**Larger requests** still waited, 13 s behind twelve clients. Before its reply is sent, a large read looks like those of the stopped clients, so admitting it would admit 32 MiB for each of
256 connections. Once another connection has made no progress for 0.5 s, a waiting read is now read and sent in parts of 2 MiB, after its connection's earlier requests. Waiting writes share a reserve of 32 MiB.

The first version left the budget's queue, and so deadlocked a client that reads only after it has sent its next request, as an independent tester (a model) showed with `partly_sent_read_deadlocks_client.py`.
The read now stays in the queue, and sends its remainder at once when it is admitted (`ClientThatReadsOnlyAfterItsNextRequestIsServed`).

**Cost.** Up to 2 MiB more for each connection, and 32 MiB for a volume. A connection reads no request until such a reply is sent or admitted, and is closed if a later part fails, because the reply's header has reported success.

**Tests.** `StoppedClientsTest`. `LargeRequestsDoNotWait` was an expected failure, and `ClientThatReadsOnlyAfterItsNextRequestIsServed` fails with the first version.
