# Trims waited for a silent manager

Found by an independent tester (a model), whose part was "hostcore". The script is
`trim_waits_for_silent_manager.py`. After a 1.5 s pause of the mirror, writes stopped for 48 s.

## Cause

After one failed trim the holder turned to etcd, and that call waited without a deadline behind all others.

## Fix

The call runs in the background while the copies are tried again. A call's wait in the queue is limited by its
timeout.

## Test

`SilentManagerTest.WritesContinueAfterPauseOfMirror`.
