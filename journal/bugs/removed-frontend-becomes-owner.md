# A waiting frontend's exit crashed the host

An independent tester (a model; part: frontends) found it. Script: `waiting_frontend_exit_crashes_host`.

The host ended with SIGSEGV in `status`, after a waiting frontend had disconnected in the iteration in which the served
one stopped its rings.

**Cause.** The session left the arbiter before its queues were destroyed. In between, a woken queue acquired the export,
and the arbiter kept a pointer to the destroyed frontend.

**Fix.** A frontend that has been removed acquires no ring.

**What failed.** The first version of the test passed without the fix: the first session was still yielding after its
previous reply, so the two events did not meet in one iteration.

**Test.** `ConnectionFailureTest.WaitingFrontendThatLeavesAsItsTurnComesIsNotTheOwner`.

**Cost.** None.
