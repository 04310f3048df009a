# A running host that the managers refused counted as up

Found by an independent tester (a model). The script is `refused_running_host_counts_as_up.py`. After a restore with
`--lost-node`, health was `ok`, but that host could take over no volume that it mirrored.

## Cause

Only refusals of another cluster's state were recorded, and the host's registration was still current.

## Fix

A refusal for a node's position is recorded too. `status` has its text as a warning and the node as a problem. Owners
can still choose such a host as a mirror, like any host that reaches no manager.

## Test

`RestoreFaultTest.RunningHostThatIsRefusedDegradesTheHealth`.
The test fails with the fix disabled.
