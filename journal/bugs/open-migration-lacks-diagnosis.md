# Two effects of an open migration had no diagnosis

An independent tester (a model; part: clients) found both.

| Script | Effect | Fix | Test |
|---|---|---|---|
| `committed_migration_keeps_source_capacity` | An empty source refused volumes for its `max_paid_iops` | The error names the moved volume, and the command that ends its migration | `test_source_keeps_its_capacity_while_a_volume_can_return`, which failed before |
| `migrated_guest_read_hangs_on_dead_peer` | A guest that only read waited for the dead other host, and the guide's forced attach ended its export | The volume's `problem` names `--commit` or `--abort` | `DestinationReadsWhileTheSourceIsCutOff*` |

**The read was [served later](reader-waits-for-dead-migration-host.md), without a move.** A read is no evidence that a guest runs: a destination's QEMU probes its disk at its start, and a tool can read
the source's export. If an unanswered read moved the volume, a cut link between the two hosts would take it from the guest that does run.

The same holds for the writes that a reconnecting source [finds in its rings](../decisions/connection-handover.md#a-stopped-sources-write).
A stopped guest and one that waits for them leave equal rings, and QEMU sends equal messages for both. That wait now has the expected
failure `resumed_source_waits_for_its_repeated_write`.

A second developer (a model) looked for other evidence, on paper only:

| Evidence | Why not |
|---|---|
| The managers also see the other host as down | Its QEMU can still run, and its holder keeps the migration alive. A read on the source would end the export of a running destination for good. One on the destination would make the source's next write abort a migration that survives that restart today |
| A message of QEMU at `cont` | In 7.1 and 11.2.50, `vhost_user_blk_set_status` returns at once if the reconnection has started the device |
| An interrupt that only a running guest handles | A driver that finds no completion writes nothing to its ring |
