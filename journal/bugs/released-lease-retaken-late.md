# A migration's source took its lease back after 3 s, not 2 s

A model found this when it compared the code with the promises. The script of an independent tester
(a model), `released_lease_returns_after_3s.py`, went from 3.05 s to 2.04 s.

## Cause

Commit 91d789d raised the delay, so that a handover outlasts an etcd election.

## Fix

The delay is 2 s again. Just before its end the source probes the destination, and adds 1 s only if the same
process answers.

## Tests

`MigrationTest.SourceResumesIfDestinationDiesAfterRelease` now checks the time.
`SourceLeavesReleasedLeaseToDestinationThatWaitsForManager` checks the extension.
