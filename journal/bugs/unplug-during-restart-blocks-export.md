# A disk that was unplugged during a restart blocked the next VM

An independent tester (a model; part: frontends) found it. Script: `unplug_during_restart_blocks_next_vm`.

The second VM's requests waited for as long as the first VM's process existed.

**Cause.** Only a host updated the frontend record, so the next host waited for a frontend whose stop and close only the
holder had seen.

**Fix.** The holder removes the record when its frontend closes, and a host stops waiting when the record is gone. A
host that adopts the recorded frontend with stopped rings takes it as the last served one.

**Test.** `test_frontend_that_leaves_during_a_restart_does_not_block_the_next_one`, with a close before and after the
handover.

**Cost.** A holder of an earlier release does not remove the record, so the first restart of an upgrade still has the
bug.
