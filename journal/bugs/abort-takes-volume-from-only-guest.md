# `--abort` took a migrated volume from its running guest

**Found by** an independent tester (a model; part: clients), as a lead without a script.

**Cause.** A disk that its guest never writes stays in `moved`, also after `--commit` and the exit of the source's QEMU. If a later `migrate --to` was refused,
the operator's `--abort` acted on the earlier migration, and ended the export of the only guest.

**First fix.** In `moved`, the manager asks both hosts. It refused the abort if a vhost-user guest was connected to the destination, and the source reported that no client was.

**Rejected.** Completing the migration at `--commit` would break the documented commit before the switchover, after which the source may resume. Completing it at a refused
`--to` would let a mistyped host name end the source's guest.

**Limit.** An abort proceeds while the source's host is switched off, as an independent tester (a model) showed with `abort_with_stopped_source_takes_volume.py`.
A manager cannot tell that from a crashed host process whose VM waits, for which the abort is the remedy. The guide says so.

**A destination that restarts** gave no report, so the abort proceeded, as an independent tester (a model) showed with `abort_during_destination_restart_takes_volume.py`.
The first fix refused it only after a planned stop, and left a crash open, because Cinder needed the abort to delete a dead host's attachment.
An independent tester (a model) hit the startup window of a planned restart with four concurrent loops of aborts (`abort_at_destination_startup_takes_volume.py`).

Both fixes looked for evidence of a guest, and silence gave none. One rule replaced them once Cinder passed `force`: if the source has no client, the destination must report that it has none either.
That also protects an NBD guest. A source that has a client still gets its volume back from a dead destination, and one without a client needs only a forced attach.
`test_abort_does_not_take_the_volume_from_the_only_guest_of_a_crashed_host` was an expected failure, and now also repeats the abort throughout the host's start.

**The refusal broke Cinder**, as an independent tester (a model) showed with `cinder_cannot_fence_idle_destination.py`: deleting the destination's attachment failed and fenced nothing.
The driver now sets `AbortMigrationRequest.force`, which skips the check, since Nova's deletion is the decision to fence that host. Release 4020294 ignores the field, and has no check.
`test_destination_is_disconnected_although_a_manager_refuses_the_abort` was an expected failure before.

- Tried and reverted: the driver detached the volume after that refusal. That also ended the source's export. A source without a client can still have a running VM, which reconnects after
  its host's restart, or over NBD only at its next request. That VM lost its disk while Cinder answered 200, as an independent tester (a model) showed with
  `cinder_rollback_detaches_source_guest.py`. The same test now requires that the source keeps its export, which failed with the attempt.
- Rejected: a forced attach to the source with `keep_migration_export`. A manager of an earlier release would give the source a new export, with the same effect on its VM.

**Test.** `test_abort_does_not_take_the_volume_from_the_only_guest`.

**Cost.** Such an abort waits for a survey of both hosts. An idle NBD guest of a restarted source counts only once it has reconnected.
