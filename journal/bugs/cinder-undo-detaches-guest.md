# The undo of a failed Cinder call detached a running guest

An independent tester (a model; part: the fixes of frontends and drivers) found it. Script:
`cinder_failed_refresh_detaches_guest`.

A repeated `os-initialize_connection` failed during a restart of the host, and the guest lost its disk. Release 4020294
does not have this bug.

**Cause.** [The undo](cinder-interrupted-calls.md) spared only hosts whose attachment record has a connector, and
Cinder's older calls store none.

**Fix.** A host is recorded as pending only if it has no export before the call.

**Test.** `test_failed_repetition_of_a_connection_keeps_its_export`.

**Cost.** None.
