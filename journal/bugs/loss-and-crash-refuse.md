# A loss and a crash within 2 s refuse a volume

The documents already had this limit. It has no script.

## Why it stays

A restarted survivor may run on a rolled-back device, and its open fragment has no other witness. So refusing
is the only safe answer. The same holds for a log that needs two devices of one host.

## What changed

One fault alone could lead to such a refusal, through a sealed tail or a skipped seal. Both are fixed, and the
window no longer grows with the index. `--accept-rollback-risk` also believed the removed host if that
answered alone; it now believes only the survivor.

## Test

`tests/faults/test_refusal.py` runs the documented way out. `RecoveryPlanTest.RemovedHostIsNotBelievedAlone`
covers the last change.
