# A duplicate process replaced a node's report to a restore

Found by an independent tester (a model). It was a lead from
reading the code. In the simulator, duplicates with empty state made a restore refuse every volume.

## Cause

Reports were stored by node name, and the last one won.

## Fix

A report that has seen less does not replace one that was repeated within 5 s.

## Test

`RestoreFaultTest.DuplicatesWithEmptyStateDoNotReplaceTheReportsOfTheKeepers` failed before the fix.
