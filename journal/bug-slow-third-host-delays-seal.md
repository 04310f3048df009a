# A slow third host delayed a seal by 10 s

Found by an independent tester (a model), who tried to break the fixes of the write log. The script is
`slow_third_host_delays_seal.py`. A planned stop gave up first, and the volume was refused. No release had
this bug.

## Cause

The seal waited for the copy of the tail, which stayed with a slow target.

## Fix

After 200 ms the seal commits with a pending tail, which nothing reads or destages. If its source is lost
then, a survivor that has not restarted drops it, as it could have before the seal. Two slow targets are left
after 500 ms each.

## Test

`SealedTailTest.SealDoesNotWaitForSlowThirdHostAndSurvivesLossOfSource`.

## What remains

If every other host is slow, the guest still waits up to 10 s for the tail's second copy, because no read may
see the tail before. The script's default case therefore serves again but fails its limit of 5 s, with 11.2 s.
`SealedTailTest.AttachIsPromptIfEveryThirdHostIsSlow` is an expected failure.

A planned stop does not wait for a pending tail. If its source is lost and the survivor restarts before the
holder has dropped it, the volume needs `--accept-rollback-risk`.
`PendingTailTest.VolumeServesAfterPlannedRestartOfSurvivor` is an expected failure.
