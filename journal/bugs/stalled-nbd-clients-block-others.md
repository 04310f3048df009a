# Several NBD clients that stopped reading delayed the volume's other clients

**Found by.** An independent tester (a model) of the clients: `stalled_nbd_clients_block_others.py`.

**Symptom.** Behind twelve clients that each requested 32 MiB and did not read it, another client's 4 KiB read took 12.5 s.

**Cause.** The volume's memory budget is one queue. Stalled requests leave it two at a time, and beyond 256 MiB only after 5 s.

**Fix.** Each connection has a reserve of 2 MiB outside that budget. It uses it while the budget is exhausted and another connection has unread replies or an incomplete payload.

**Open.** A request above 2 MiB still waits in the queue. Before its reply is sent, it looks like those of the stopped clients, so admitting it would admit 32 MiB for each of
256 connections. Reading and sending large replies in parts would remove the wait.

**Cost.** Up to 2 MiB more for each connection.

**Tests.** `StoppedClientsTest.RequestsOfUsualSizeDoNotWait`, and the expected failure `LargeRequestsDoNotWait`.
