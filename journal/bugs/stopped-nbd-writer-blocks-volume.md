# An nbdcopy that stopped inside its writes blocked other NBD clients

Found by an independent tester (a model), whose part was "the frontend fixes". The script is
`stopped_nbd_writer_blocks_volume.py`. Two incomplete payloads of 32 MiB held the volume's whole budget.

## Cause

[The fix for stopped readers](stopped-nbdcopy-blocks-volume.md) looked only at unsent replies.

## Fix

A stalled payload leaves the budget in the same way, and waits for it again once it is complete.

## Test

`NbdServerTest.ClientThatStopsInsidePayloadsDoesNotBlockOthers`.
