# Nothing listed the blocks that `node abandon` lost

Found by an independent tester (a model), whose part was "operator". The script is
`salvage_rejected_after_abandon.py`. `volume salvage` answered that the volume was not refused.

## Cause

Salvage required a refusal, which only lost logs cause. The existing test killed both log hosts first, which
hid that.

## Fix

A volume that is older than an accepted group loss, or whose image is, can be salvaged while it is served. It
is destaged first, so the copy has every write that was acknowledged before the command.

## Test

`test_salvage_lists_the_blocks_of_abandoned_groups[False]`.
