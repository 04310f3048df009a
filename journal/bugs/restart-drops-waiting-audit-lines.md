# A restart dropped the audit lines that waited for a failing log

An independent tester (a model) found it. The script is `restart_drops_waiting_audit_lines`. A confirmed `volume delete` left no line.

**Cause.** [The earlier fix](failed-log-write-skips-audit.md) let commands run while writes failed, because a `volume delete` may be
what frees the log's file system.

**Fix.** A failing write counts as a blocked one, so no command runs before its line is written. To keep that deletion possible, a manager
whose log is a file preallocates 1 MiB past its end. While it cannot renew that space, it writes only audit lines.

**Test.** `test_manager_with_a_full_log_device_runs_no_command` and `test_commands_on_a_full_file_system_are_audited`.

**Cost.** On a full file system a manager drops and counts its other lines. Once the space is used, or if a log's reader is gone, commands need
another manager. A result line can still be lost if the log fails during its command; the `started` line is then written already.

**Alternative.** Storing such lines in etcd would not work for a restore, which runs while etcd is refused.

**journald.** Its default rate limit could also drop audit lines, so the unit allows a million lines a second. That has not run under systemd.
