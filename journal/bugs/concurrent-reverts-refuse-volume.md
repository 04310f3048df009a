# Two concurrent reverts left a volume refused

**Found by.** A developer (a model), by reading. A simulation confirmed it.

**Symptom.** Two `RevertVolume` calls without bindings, 300 µs apart, failed. The command line binds its calls, and was not affected.

**Cause.** A revert raises the record's trim point by one, and a lease holder commits it if the root is exactly one sequence behind. Both calls had checked that no revert
was pending, and the second then stored its own on top of the first. The root was two behind, which looks like a rollback (B5).

**Fix.** A call starts again if the record's revert has changed since that check.

**Test.** `RevertTest.ConcurrentCallsWithoutBindingsTakeEffectInTurn` tries 21 delays, and failed without the fix.
