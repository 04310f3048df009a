# Two restores restarted each other

Found by an independent tester (a model), whose part was "restore". The script is
`concurrent_restores_livelock.py`. Neither had ended after 60 s.

## Cause

Each session began by rewriting the generation key, which failed the other one's writes.

## Fix

A call joins the running restore, on the same manager or another. A manager claims the key only to write its
plan, and only after etcd's revision has been constant for 3 s. Every call returns the result when that
restore has ended.

## Test

`RestoreFaultTest.ConcurrentCommandsCompleteOneRestore` failed before the fix.
