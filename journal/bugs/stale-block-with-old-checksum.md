# A stale block of release 0.1.0 passed verification

**Found by.** It was known from the project's documents and history.

**Symptom.** A device lost a write of 0.1.0 to a block that [ends in its own CRC32C](../decisions/block-checksum.md).
That replica then served the previous contents, and the conversion stored them under a strong checksum.

**Cause.** One frozen replica's answer sufficed. The stale replica has the same versions, checksums and digest as the others.

**Fix.** A block whose stored checksum is a CRC32C is read from every frozen replica. Any difference at its version makes it
unreadable, since nothing shows which copy is right. It is served once every node that has a replica has answered or is removed.

| Rule | Result |
|---|---|
| Compare only blocks that end in their own CRC32C | Misses seeded CRCs, such as ext4's, and CRCs within sectors |
| Stop at two equal copies, or let the majority win | A rebuild by a released version copied the stale block as valid, so one lost write can be the majority |
| Ask all, and require two | The first fix. Two stale copies were served and converted while the third node was only down |
| Serve two equal copies, but neither store nor free them | The guest still reads the stale block, and may write data that depends on it |
| **Wait for every replica** | Such blocks cost three reads instead of one. Until they are converted, their reads wait while one of the three nodes is down and not removed |

**Wrong guess.** This was once called impossible to fix, because a group with one running replica must serve. It need not: it can wait.

**What no fix can do.** "A was written, then B, and the device lost B" and "A was written twice" leave the same bytes on that
device, and on each one that was rebuilt from it. If every other device is destroyed too, the first
history needs an error and the second an answer.

**Tests.** `FrozenChunksTest.LostWriteOfFirstReleaseIsDetected*` and `WeakBlockTest`. `*WithoutItsOnlyHolder` failed with the first fix.
