# An aborted migration took its source above `max_paid_iops`

An independent tester (a model; part: operations) found it. Script: `aborted_migration_exceeds_paid_limit`.

The source accepted another volume after the move, and then got the first one back.

**Cause.** Only the destination of a prepared migration counted besides the attached host.

**Fix.** Both hosts of an open migration count.

**Test.** `test_source_keeps_its_capacity_while_a_volume_can_return`.

**Cost.** A moved volume whose guest never writes keeps its rate reserved on the source, until `volume attach --force`
ends the migration.
