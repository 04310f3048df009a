# A log rotation freed the space for audit lines (a regression)

An independent tester (a model) found it, whose part was the latest fixes. The script is `audit_reserve_is_lost`. If the file system then filled, no command ran.

**Cause.** Truncation frees [the preallocated blocks](restart-drops-waiting-audit-lines.md), and only a write renewed them.

**Fix.** An idle manager checks them every second.

**Test.** `test_commands_on_a_full_file_system_are_audited` truncates the log first.
