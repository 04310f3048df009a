# A deleted volume with a rolled-back root kept its space

**Found by** reading.

**Cause.** A deleted volume that has had references waits for a lease holder to report that none is left. No holder acquires a root below its anchor.

**Fix.** If no record refers to it, the managers delete it like one whose map is lost.

**Test.** `SourceOfADeletedImageIsFreedWithARolledBackRoot` was an expected failure.
