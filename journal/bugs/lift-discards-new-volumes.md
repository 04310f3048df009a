# A restore discarded every volume if an unproven restore preceded the first one

Found by an independent tester (a model), whose part was the repairs of earlier fixes. The script is
`lift_discards_new_volumes.py`. The restore reported 0 volumes and exited with 0.

## Cause

A restore that [lifts refusals](refusal-is-permanent.md) recognized newer volumes by their generation's id range.
A cluster without any id starts a new random range at counter 0, below that bound.

## Fix

If the two histories have different id ranges, every later volume and image counts as new, and so prevents the
lift. There is no cost.

## Test

`test_restore_keeps_volumes_if_an_unproven_restore_preceded_the_first_one`.
