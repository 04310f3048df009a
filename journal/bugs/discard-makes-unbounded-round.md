# A discard made one destage round of all later writes to its range

An independent tester (a model) found it in its part `sizes`. The script is `discard_makes_unbounded_round`. During `volume
destage`, no log space was freed for 40 s.

**Cause.** The planner checked its limits only between records, and a zero record of 1 GiB added every later extent that lay
beyond a cut or had one copy.

**Fix.** A zero record of the present lease is written as it is, in one extent: every later record is still in the log and
follows in its turn. A recovered one may already have been followed on the backend by newer data, so it still writes the
latest contents, but is divided among rounds of the normal size (`LogPosition`).

**Test.** `DestageProgressTest.DiscardBeforeCutDoesNotDestageLaterWritesToItsRange` and
`RecoveredDiscardIsDividedAmongRounds`. The script's worst window rose from 175 to 869 writes.

**Cost.** A recovered discard before a cut still frees no log space until its last round, and its later writes are destaged
twice.
