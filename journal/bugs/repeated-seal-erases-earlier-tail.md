# A repeated seal erased the tail of an earlier fragment

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`repeated_seal_erases_earlier_tail.py`. One loss then refused the volume. No release had this bug.

## Cause

The seal of an empty fragment removes it. After a lost response the holder repeated the request, whose empty
tail then replaced that of the preceding fragment.

## Fix

A sealed fragment takes a tail only if its own lacks copies. Unless it is the newest fragment ever opened, the
new tail must list copies.

## Test

`FragmentTailTest.RepeatedSealOfEmptyFragmentKeepsTailOfPredecessor`.
