# An invalid request blocked its connection while the managers were down (a regression)

An independent tester (a model) found it. The script is `invalid_request_blocks_connection`. It needed an open migration.

**Cause.** Since [an earlier fix](growth-during-migration.md), any invalid request waited until a manager had confirmed the size.

**Fix.** Only a request that a larger volume would accept waits. A guest can have learned a larger size only from the other
host, so that host's answer is enough if it knows no larger one. If both it and the managers are silent,
[later requests pass](invalid-request-needs-destination.md).

**Test.** `ConnectionGroupTest.UnsupportedRequestsDoNotWaitForTheSize` and
`MigrationTest.RequestBeyondTheSizeOfBothHostsNeedsNoManager`.
