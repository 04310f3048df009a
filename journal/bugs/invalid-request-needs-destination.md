# A request past the end blocked its connection while the managers and the other host were down

An independent tester (a model) found it. The script is `invalid_request_needs_destination`. It needed an open migration.

**Cause.** Both frontends awaited the confirmation of the size in the loop that receives requests.

**Fix.** Such a request waits outside that loop, with a budget of its own: 64 MiB for each volume over NBD, and 1,024 requests over
vhost-user. With the ordinary budget, one request of 32 MiB would have blocked its connection again. A waiting NBD request belongs to the
receiver, so the rules for the unread requests of a closed connection (I11) cover it.

**Test.** `SizeRefreshTest` and `NbdServerTest.*ForTheSize*`. The script and `invalid_request_blocks_connection` expected the replies in
the order of the requests, which NBD does not promise. Their ports accept either order, and this one's requires only the valid write's reply during the outage.

**Cost.** The request itself still waits, since nobody can tell whether it is valid. It has left the ring, so a ring stop now waits for it too.
A tester (a model) found that 512 of them then delayed a stop by 5.4 s, because each took its own query. They now share one
(`MigrationTest.ConcurrentRequestsBeyondTheSizeShareOneConfirmation`).
