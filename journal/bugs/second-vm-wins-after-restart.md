# A waiting second VM took the disk after a host restart

Found by an independent tester (a model), whose part was "clients". The script is
`second_vm_wins_after_restart.py`. The second VM reconnected first and overwrote the first one's data, and the
first hung.

## Cause

Only the host's memory knew which frontend was served.

## Fix

`FrontendArbiter` keeps that frontend's process and inflight region in a file beside the socket. The next
process reserves the export for it until it returns or exits. The same record lets `status` report a guest
that has not returned.

## Test

`VhostUserIsolationTest.FirstFrontendKeepsTheVolumeAcrossRestart`.

## Costs and alternatives

A host in another PID namespace than QEMU cannot see it exit, and reserves the export for 10 s only. The
restart that installs this version has no record yet.

Recognizing the first VM by its initialized inflight region needs no file, but a new VM could then not tell
whether to wait for anybody, and a VM that was served earlier has such a region too.
