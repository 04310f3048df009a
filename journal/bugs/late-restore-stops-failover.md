# A resumed manager began a second restore

Found by an independent tester (a model), whose part was "the command fixes". The script is
`late_restore_stops_failover.py`. The client's old cancellation interrupted it, and no command or failover
worked until an operator repeated it.

## Cause

`RestoreMetadata` was the one mutating call without a binding.

## Fix

The CLI reads the generation first. A call that finds a later generation active reports that restore's result.

## Test

`LateCallTest.LateRestoreBeginsNoSecondOne`.
