# Audit lines were lost while writes to standard error failed

An independent tester (a model) found it, whose part was the latest fixes. The script is `failed_log_write_skips_audit`.

**Cause.** The log thread discarded its lines after any error, such as `ENOSPC` or `EPIPE`.

**Fix.** It repeats the write until that succeeds. Commands continue meanwhile, because a `volume delete` may be what frees the
log's file system. A crash or a restart in that time (`restart_drops_waiting_audit_lines`), or more than 64 MiB, still loses lines.

**Test.** `test_audit_lines_outlast_an_absent_log_reader`, and the expected failure
`test_manager_with_a_full_log_device_runs_no_command`.
