# A dropped discard stopped a volume for minutes

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`dropped_discard_blocks_volume.py`. No release had this bug.

## Cause

The blocks of dropped records are rewritten on the backend, and a discard had 500 GiB of them.

## Fix

A zero record has no data, so the seal stores all of it in etcd. It then takes effect even if its only log is
lost, and its reads need not wait. Only data records are rewritten, which have at most about 4.5 MiB.

Zeroing the discard's clean blocks during the rewrite would be wrong. A block that was dirty for one holder can
be clean for the next, and would change after a guest had read it.

## Test

`SealedTailTest.DiscardInDroppedTailTakesEffectWithoutDelay`.
