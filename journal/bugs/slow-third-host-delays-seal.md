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

## Second fix

If every other host was slow, the attach still waited 11 s for the tail's second copy, because the next
fragment opened only after it. Now [only reads of the tail's blocks wait](lost-pending-tail-needs-operator.md),
and the repairer copies the tail ahead of the backlog. `SealedTailTest.AttachIsPromptIfEveryThirdHostIsSlow`
was an expected failure until then.

The first test was written with its fix. It was seen to fail only later, when the 200 ms were raised to 10 s.
