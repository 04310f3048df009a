# `volume migrate --abort` was refused while the source's guest had yet to reconnect

**Found by** CI on a loaded machine: `test_guest_whose_dirty_log_is_lost_never_runs_and_resumes_on_the_source[True]` failed once. An independent tester (a model; part: clients) had named the same gap by reading.

**Symptom.** After a crash of the source's host and holder, the abort failed with "no guest is connected on host0" until QEMU had reconnected, which it tries once a second.

**Cause.** An export counted as unused if it had no connection, although the host knew from the frontend record that a living QEMU owns it.

**Fix.** That absent owner counts as a client until it reconnects or exits. An ended export does not wait for it.

**Test.** `test_abort_returns_the_volume_to_a_guest_that_has_yet_to_reconnect` stops the source's QEMU, and failed without the fix. Its first version also resumed that guest, and hit the known hang of a paused VM with QEMU before 9.1.

**Cost.** None is known. An idle NBD client leaves no such record.
