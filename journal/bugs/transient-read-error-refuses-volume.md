# One transient read error of the last copy refused a volume

An independent tester (a model) read this in the code. It has no script, and was reproduced in the simulator.

## Cause

A failed read marks its record as damaged, and only a repair from another copy cleared that. A recovery then
found no usable copy, and never read the record again.

## Fix

Hosts read their damaged records again every 2 s, and a successful read of a whole record clears the mark.

## Test

`UnreadableLogTest.TransientReadErrorOfLastCopyDoesNotRefuseVolume`.
