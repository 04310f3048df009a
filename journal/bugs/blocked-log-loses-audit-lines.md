# Commands ran without their audit lines (a regression)

Found by a developer (a model) who compared the documents with the released promises. It has no script.

**Cause.** Since [the log thread](stalled-log-reader-blocks-host.md), a manager whose standard error was blocked ran
commands while their lines waited in memory. A crash lost the lines, and those beyond 4 MiB were dropped.

**Fix.** A command runs only after its `started` line is written, and otherwise fails as unavailable, so the CLI uses
another manager. Such a call adds no further line, so audit lines need no limit. `BindCommand`, which had been
exempt although it can write to etcd, is audited too.

**Test.** `test_manager_with_a_full_log_pipe_runs_no_command`.

**Cost.** If the logs of all managers are blocked, commands wait, as they did before the log thread. Queries and
failover continue.
