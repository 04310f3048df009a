# A growth announcement made the holder close a migrating VM's connection

An independent tester (a model) found it, whose part was the latest fixes. The script is `growth_notice_discards_dirty_log`. The guest then
[found stale data](host-end-loses-dirty-log.md) on the destination.

**Cause.** The holder answered only the messages of a ring stop, and QEMU sent `GET_CONFIG`.

**Fix.** It also rejects accesses to the configuration, and accepts changes of the memory table and the log. Only a negotiation, a start or the end of logging closes the connection.

**Test.** `test_holder_answers_the_messages_that_precede_a_start`.
