# A hung device counted as a copy

Found by an independent tester (a model), whose part was "hostcore". The script is
`hung_mirror_backlog_not_copied.py`. Its backlog was never copied, and health stayed `ok`.

## Cause

A copy answers inspections from memory, and only an error failed a device.

## Fix

A device that has writes in flight and completes none for 3 s is reported as failed, to holders and managers.
The state ends with the next completion, so late writes stay valid.

## Test

`LogLivenessTest.BacklogOnHungMirrorDeviceIsCopied`.
