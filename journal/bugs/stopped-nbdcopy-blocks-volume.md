# A stopped nbdcopy blocked the volume's other NBD clients

Found by an independent tester (a model), whose part was "clients". The script is
`stopped_nbdcopy_blocks_volume.py`. Another client got no reply in 30 s.

## Cause

Unsent replies held the volume's budget. Each connection could hold only half of it, but nbdcopy opens four.

## Fix

While a request waits for the volume's budget, the replies of connections that have read nothing for 0.5 s
stop counting against it. Above 256 MiB of unsent replies, such connections are closed after 5 s.

## Test

`NbdServerTest.StoppedClientWithSeveralConnectionsDoesNotBlockOthers`.

## Costs and alternatives

Stopped clients can hold about 320 MiB of a volume's replies, where it was 64 MiB.
