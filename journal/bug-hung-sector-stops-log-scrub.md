# A record on a hung sector counts as a copy

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`hung_sector_stops_log_scrub.py`. Health stays `ok`, and the other host's loss then leaves the write without a
readable copy. It is still open; there was no time to try a fix.

## Cause

Every completed read restarts [the device's stall timer](bug-unreadable-cache-stays-a-copy.md). The scrub waits
for its read without a timeout, so it neither marks that record as damaged nor reads any other. Marking it after
a timeout, while its segment stays pinned, would let the holder repair it.

## Test

`UnreadableLogTest.RecordWhoseScrubReadHangsIsRepaired` is an expected failure.
