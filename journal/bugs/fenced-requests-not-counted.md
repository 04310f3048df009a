# `fenced_requests_total` omitted most late writes

Found by an independent tester (a model). The script is
`fenced_requests_not_counted.py`. Storage nodes refused three late writes and counted none.

## Cause

The capability check refused them before the probes that the metric adds up.

## Fix

That check has a probe too.

## Test

`AccessControlTest.LateWriteOfThePreviousOwnerIsCountedAsFenced`.
