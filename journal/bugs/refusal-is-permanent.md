# No restore could lift another one's refusals

Found by an independent tester (a model), whose part was "restore". `repeated_restore_refuses_all.py` showed
it. State directories that were not mounted during a restore had the same effect.

## Cause

The refusal overwrote the fragments in the records, each journal dropped its entries with the new generation,
and a returning keeper replaced its replica within a second.

## Fix

After a restore that refuses every volume, the journals keep their former reports, and nodes that return with
earlier state are refused until the next restore. That restore also plans from the former evidence, and uses
the result if it is proven. Deletions since then remain, the volumes return detached (I24), and the placement
map is checked against the devices.

Until [the histories were merged](../decisions/lift-by-merging.md), a volume or image that was created meanwhile kept the refusals. Its
record depends on device generations and a map from the other history, and equal generations there can name
different devices. The refusal of a single volume cannot be lifted either.

## Test

`UnprovenRestoreTest`. `VolumeThatWasCreatedMeanwhileIsKeptAndTheRefusalsAreLifted` failed until then.
`ReturningEtcdLiftsTheRefusals` first failed because the witness, which was from the refusing generation,
favoured the backup.

## Costs and alternatives

Storing the refused records in etcd would have missed the volumes that the backup does not list.
