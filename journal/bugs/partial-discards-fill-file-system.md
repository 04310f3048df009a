# Partial discards over an image used up a file system's margin

**Found by.** A developer (a model), by reading the code.

**Symptom.** A clone discarded one block in each of many chunks. The storage nodes' file systems filled
completely, and deleting the clone freed nothing, because the journal had no space either.

**Cause.** Each such discard creates a block table that lasts. Only updates with data were refused once
the margin was reached.

**Fix.** Such a discard is refused like a write, and waits in the log. It frees no space, so nothing is
lost by that. Discards whose table the next compaction frees still continue.

**Test.** `FullStorageTest.PartialDiscardsOverAnImageLeaveSpaceForDeletion`, which failed before the fix.
