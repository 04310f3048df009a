# An upgrade from commit bdb7162 made an open refusal permanent

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`upgrade_makes_refusal_permanent.py`. Only a salvage remained, which lacks the dirty blocks.

## Cause

The list of refusals replaced one flag and two fields of the journal, and nothing converted those.

## Fix

A generation or position that is unproven without a list gets one refusal with a fixed id, and a journal's old fields are its evidence.
The former records that bdb7162 stored in etcd for a deferred lift are not converted; the lift plans them again from the journals.

## Test

`LegacyRefusalRestoreTest`.
