# A host at its thread limit aborted on a name lookup

An independent tester (a model) found it in its part `environment`. The script is `thread_limit_aborts_host`. It ended with
an uncaught `std::system_error`.

**Cause.** `std::thread` throws if it cannot create the thread.

**Fix.** The lookup fails, and the name's previous addresses are used. A device operation that io_uring cancels for lack of a
worker is repeated; that case has no test.

**Test.** `LoopTest.LookupFailsIfNoThreadCanBeCreated`.
