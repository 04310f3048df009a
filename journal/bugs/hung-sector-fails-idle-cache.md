# One hung sector failed an idle cache device for good

Found by an independent tester (a model), who tried to break [the fix for hung reads](hung-sector-stops-log-scrub.md).
The script is `hung_sector_fails_idle_cache.py`. With two hosts, writes then waited without bound. No release had this bug.

## Cause

The abandoned read still counted as pending, so 10 s without another read made the device unreadable. The author had kept
that as the conservative choice. But a failed device gets no records, so no read ever ended the stall.

## Fix

The probe's completion counts as a read, and an abandoned read no longer counts as pending. The log also reuses the
sector, so successive records on it would have reached the limit of four locations. Overlapping ones now count once.
Batched reads skip those locations, since each reuse would otherwise have left another read pending.

## Tests

`HungReadTest.IdleDeviceIsNotStalled` and `SuccessiveRecordsOnOneSectorAreOneLocation`.
