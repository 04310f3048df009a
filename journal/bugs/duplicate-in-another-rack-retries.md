# A duplicate process with another rack retried for ever

A lead from a review by a model, confirmed in the simulator. The process never exited, and its log advised `node remove`
of the running original.

## Cause

The layout was compared before the registered process was probed, and only the probe's refusal ends a registration.

## Fix

A request with another layout probes the registered process for 0.5 s, and is refused as a duplicate if that answers.

## Test

`NodeIdentityTest.DuplicateInAnotherRackIsRejected`.
The test fails with the fix disabled.
