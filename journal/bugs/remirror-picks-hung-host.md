# Re-mirroring kept choosing a hung device

Found by an independent tester (a model), whose part was "hostcore". The script is
`remirror_picks_hung_host.py`. The data kept one copy, although a healthy host was available.

## Cause

The hung host answered probes and had the least load, and the repair remembered no failure.

## Fix

That host now [reports its device as failed](hung-mirror-backlog-not-copied.md), and a repair chooses a
target that failed last.

## Test

`LogLivenessTest.RepairLeavesPreferredTargetWithHungDevice`.
