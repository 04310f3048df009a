# `--accept-rollback-risk` did not recover a sealed fragment

Found by an independent tester (a model), whose part was "history". The script is
`sealed_tail_refused_forever.py`. The mirror sealed after the owner's crash and was lost. The owner returned
with every acknowledged write.

## Cause

That of [bugs/one-loss-refuses-forever.md](one-loss-refuses-forever.md). The flag also applied only to open
fragments.

## Fix

This case now needs no operator. For fragments that an earlier release sealed, the command marks the lost
host's copies, and the holder drops the tail that the survivor lacks. Dropped records keep their sequences and
change no block, so later fragments stay valid. Records that are known to be committed are never dropped.

## Test

`SealedTailTest.TakeoverSurvivesLossOfMirror` and `AcceptedRiskDropsTailThatEarlierReleaseSealed`.
