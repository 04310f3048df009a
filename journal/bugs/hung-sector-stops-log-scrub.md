# A record on a hung sector counted as a copy

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`hung_sector_stops_log_scrub.py`. Health stayed `ok`, and the other host's loss then left the write without a
readable copy.

## Cause

Every completed read restarts [the device's stall timer](unreadable-cache-stays-a-copy.md). The scrub waited
for its read without a timeout, so it neither marked that record as damaged nor read any other. Relocation had the
same mistake, which would have stopped all compaction of the log. So did the batched reads of destage, one of
which could occupy the whole window of a shard.

## Fix

After 5 s a pending read probes a checkpoint. If it is still pending 5 s after that probe has completed, it fails
and its record is damaged, so the holder rewrites it. Further reads of that location fail at once until the first one
ends, which bounds the hung reads. Four such locations fail the device, since the scrub would need hours for a large area.

A plain timeout in the scrub was the first idea. It would have taken a long queue for damage (I28), and left
relocation and the rereading of damaged records to hang.

## Tests

`UnreadableLogTest.RecordWhoseScrubReadHangsIsRepaired` and `HungReadTest`.

## Cost

One timer for each read of a single record that does not complete at once. The scrub pauses for at most 2 s after a record.
