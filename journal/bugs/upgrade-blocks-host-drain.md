# During an upgrade, the drain of a witness never ended

Found by an independent tester (a model; part: operator's tools), with `upgrade_blocks_host_drain.py`.

**Cause.** [The drain waits](drained-witness-blocks-recovery.md) until the lease holder replaces the witness, which a host of
release 4020294 never does.

**Fix.** A host reports that it does so. For any other holder that answers, the manager releases the witness itself, as for a
refused volume.

**Cost.** Such a volume has no witness until its next fragment.

**Test.** `VolumeCommandsTest.DrainReleasesAWitnessThatItsLeaseHolderKeeps`.
