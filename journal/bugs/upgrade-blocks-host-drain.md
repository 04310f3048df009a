# During an upgrade, the drain of a witness never ended

Found by an independent tester (a model; part: operator's tools), with `upgrade_blocks_host_drain.py`.

**Cause.** [The drain waits](drained-witness-blocks-recovery.md) until the lease holder replaces the witness, which a host of
release 4020294 never does.

**Fix.** A host reports that it does so. For any other holder that answers, the manager releases the witness itself, as for a
refused volume.

The first version passed its test and failed the script: the release needed the witness's commit mark, and a host of 4020294
refuses a manager's `InspectCopyRequest`. The mark is now optional while the holder serves. That process knows every commit, so no
recovery depends on the witness then. The witness of a volume that is refused or in recovery must still answer, and so must be upgraded first.

**Cost.** Such a volume has no witness until its next fragment, which the upgrade of either of its hosts opens.

**Test.** `KeptWitnessTest`, and the script.
