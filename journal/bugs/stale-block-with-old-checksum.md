# A stale block of release 0.1.0 can pass verification (open)

**Found by.** It was known from the project's documents and history.

**Symptom.** A device loses a write of 0.1.0 to a block that [ends in its own CRC32C](../decisions/block-checksum.md).
The replica then serves the previous contents.

**Why no fix restores the block.** Let A and B be two such contents. "A was written, then B, and the
device lost B" and "A was written twice" leave the same bytes, version and checksum on the device. A read
must fail in the first case and succeed in the second, so no check of that replica, and no conversion of
its checksums, can be right in both. Other replicas cannot settle it either: a rebuild copies the stale
block as valid, so it can be the majority or the only one.

**What is possible.** Comparing replicas would detect a difference while one exists, without showing
which is right. It would have to precede every read of a block of 0.1.0, since any may be of this kind.
It would not close the bug either: a group with one running replica must serve, and the two histories above
then apply again. It was therefore not built. Each new write of the block ends the weakness.

The conversion to stripes does compare the replicas that answer, and a difference makes the block unreadable.

**Test.** `FrozenChunksTest.LostWriteOfFirstReleaseIsDetected` asserts that, and is an expected failure for one running replica.
