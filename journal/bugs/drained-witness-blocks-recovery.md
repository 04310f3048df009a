# A drain returned while a recovery still depended on the host

An independent tester (a model) found it in its part `writelog`. The script is `drained_witness_blocks_recovery`.
After the other two hosts had crashed and returned, the volume waited for its drained witness.

**Cause.** The drain ignored witnesses, and an owner replaced one only if it had a successor. A dead witness was never replaced.

**Fix.** The drain waits until no open fragment names the host. The owner gives a draining witness up even without a
successor, and a manager removes one from a new fragment. A witness that has failed for 10 s is replaced if another host can
take the role.

The first version made the drain of a refused volume's witness wait for ever, since no owner seals that fragment. The
manager now moves that witness's mark into the fragment, as `witnessed_sequence`. An owner also kept its fragment if it
chose the same two copies again, so with three hosts the witness never changed.

The tester's leads named two related gaps in the evidence of a commit. A recovery now uses the marks of every host that
answers, and an owner without a local copy reports its last commit.

**Test.** `DrainDependentsTest.RecoveryFromTwoCrashesDoesNotWaitForADrainedWitness`,
`EvidenceOfAWitnessOutlastsItsDrainWhileBothCopiesAreDown`, `ThirdHostTest.DeadWitnessIsReplaced` and
`OwnerWithoutACopyShowsTheRollbackOfBothCopies`.

**Cost.** With three hosts, a volume has no witness until `node undrain`, as it had none after its mirror's drain.
