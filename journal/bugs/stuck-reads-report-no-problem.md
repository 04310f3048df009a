# Stuck reads left the health ok

An independent tester (a model) found it in its part `operator`. The script is `stuck_reads_report_no_problem`. A host that
could not reach the storage nodes reported no `problem` for a guest that only read.

**Cause.** Each cause had to be reported by its own component, and backend reads had none.

**Fix.** The managers also report the symptom: a request that has waited for 10 s while the volume has no throttle reason.
The message names the request's stage.

**Test.** `UnreachablePeerTest.ReadThatCannotReachBackendIsReportedAsProblem`.
