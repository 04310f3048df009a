# A crash during a resend undid contents that had been read

An independent tester (a model) read this in the code. It has no script, and was reproduced in the simulator.
A migration's destination fenced the source, and served two of its unacknowledged writes to one block. The
volume returned, the source sent both again and crashed after the first, and the block went back to the first
write.

## Cause

Reads waited for the whole resend, but a crash could make a prefix of it permanent.

## Fix

A resend omits the blocks that a later queued record overwrites. Such a write is acknowledged when the whole
resend has committed. Skipping the records that recovery had kept was rejected: once their fragment is
trimmed, the source cannot tell kept records from dropped ones.

## Test

`SealedTailTest.CrashWhileWritesAreSentAgainKeepsContentsThatWereRead`.
