# Urgent copies wait for a hung source although another has returned

Found by an independent tester (a model), whose part was the latest fixes. The script is
`urgent_copy_waits_for_hung_source.py`.
The rebuild and destage stalled for all of 90 s. It is a regression of [another fix](bug-urgent-copy-livelock.md).

## Cause

By reading: the source answers pings, so the copy never times out, and the group's version does not change, so
`apply_map` does not restart the catch-up.

## State

Open; no fix was tried. A catch-up could restart when its set of suspended sources changes. The other fix stays,
since a slow source is likelier than one that hangs while it is the last.
`test_urgent_copy_waits_for_hung_source.py` is an expected failure.
