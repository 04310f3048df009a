# A migration's source passed on an outdated refusal

An independent tester (a model) found it in its part `history`. The script is `source_read_fails_after_partition`. After a
partition of the destination had ended, the source's guest got EIO.

**Cause.** The destination had refused the volume, and the forwarded read arrived before its next inspection of the copies.

**Fix.** The source repeats a read that the destination refuses. While the migration is open it can still take the volume
back.

**Test.** `RefusedDestinationTest.ReadOnSourceWaitsAndSucceeds`; five of its eight seeds failed before.

**Cost.** If the data is really lost, a read on the source waits until the migration ends.
