# One hung sector on each host refused a readable volume

Found by an independent tester (a model), who tried to break the fix for hung reads. The script is
`hung_sectors_refuse_readable_volume.py`. Writes got I/O errors for 40 s, because both devices counted as unreadable.
It has the cause, fix and test of [this bug](hung-sector-fails-idle-cache.md). No release had it.
