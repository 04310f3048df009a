# Audit lines were lost while writes to standard error failed

An independent tester (a model) found it, whose part was the latest fixes. The script is `failed_log_write_skips_audit`.

**Cause.** The log thread discarded its lines after any error, such as `ENOSPC` or `EPIPE`.

**Fix.** It repeats the write until that succeeds. [No command runs meanwhile](restart-drops-waiting-audit-lines.md).

**Test.** `test_commands_wait_for_an_absent_log_reader`.
