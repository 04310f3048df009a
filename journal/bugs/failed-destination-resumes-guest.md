# A migrated guest ran with stale memory after its destination rejected a message

An independent tester (a model; part: frontends) found it. Script: `poll_queues_resume_stale_memory`.

After one planned restart of the source's host, the guest ran on the destination with a buffer that lacked the data of a
completed read.

**Cause.** Two bugs. [The peek](peek-takes-later-descriptor.md) closed the source's connection, so QEMU discarded its
dirty log. The destination's host then rejected the same valid message before `GET_STATUS`, the only point at which it
checks the rings. QEMU resumes its guest after any error or close.

**Fix.** A pinned connection that fails gets no reply and is not shut down, in the host and in the holder. Its message
stays in the socket. `volume show` names the QEMU, the error and the remedy.

**What failed.** The first design sent a reply without its payload, as for an unconfirmed ring. If such a reply was
already outstanding, the second header would have completed it, and resumed the guest.

**Test.** `ConnectionFailureTest.PossibleDestinationGetsNeitherAnErrorNorAClose` and
`test_holder_gives_a_possible_destination_neither_an_error_nor_a_close`.

**Cost.** A second QEMU on an export that is in use counts as a possible destination, so an invalid message now blocks
it until it is killed.
