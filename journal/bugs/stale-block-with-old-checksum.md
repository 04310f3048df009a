# A stale block of release 0.1.0 passed verification

**Found by.** It was known from the project's documents and history.

**Symptom.** A device lost a write of 0.1.0 to a block that [ends in its own CRC32C](../decisions/block-checksum.md).
That replica then served the previous contents, and the conversion stored them under a strong checksum.

**Cause.** One frozen replica's answer sufficed. The stale replica has the same versions, checksums and digest as the others.

**Fix.** A block whose stored checksum is a CRC32C is read from every frozen replica. Any difference at its version makes it
unreadable, since nothing shows which copy is right. It is served once two copies agree, or once no silent node could have a second one.

| Rule | Result |
|---|---|
| Compare only blocks that end in their own CRC32C | Misses seeded CRCs, such as ext4's, and CRCs within sectors |
| Stop at two equal copies, or let the majority win | A rebuild by a released version copied the stale block as valid, so one lost write can be the majority |
| Wait for every replica | One stopped node would stall reads, which the guarantees exclude |
| **Ask all, and require two** | Such blocks cost three reads instead of one until they are converted |

**Wrong guess.** This was once called impossible to fix, because a group with one running replica must serve. It need not: it can wait.

**What remains.** "A was written, then B, and the device lost B" and "A was written twice" leave the same bytes on that
device, and on each one that was rebuilt from it. If only those remain, the first
history needs an error and the second an answer. The guarantees state that as an assumption.

**Open, with a fix left to try.** The block is also served if two stale copies answer while the third node is only down. These rare blocks
could wait for that node or its `node remove`, or be served without being stored and freed. Neither was tried.

**Tests.** `FrozenChunksTest.LostWriteOfFirstReleaseIsDetected` and `WeakBlockTest`.
`LostWriteOfFirstReleaseIsDetectedWithoutItsOnlyHolder` is the expected failure.
