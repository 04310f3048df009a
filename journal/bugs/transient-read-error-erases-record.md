# Read errors for 100 ms made a relocation erase a record

An independent tester (a model) read this in the code. It has no script, and was reproduced in the simulator.
The data was lost if this was its only copy.

## Cause

Relocation gave up after three reads, and freed the segment.

## Fix

After I/O errors it marks the record as damaged, so that it is repaired, and keeps reading while the record is
live. It still gives up after 30 s, because one bad sector must not stop the shard's compaction.

## Test

`LogSpaceTest.RelocationOutlastsTransientReadErrors`.
