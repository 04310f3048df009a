# A fenced host serves again on a rolled-back etcd

Found by the random simulation of branches. A volume is forced away from a paused host. etcd is rolled back past that, and every node that knows of
it stops. The host resumes, takes another mirror and acknowledges writes. The later restore refuses the volume.

## Status

Open. Every running process is in the state that it would have if only the mirror had failed, and must then serve.

A trial made each new fragment wait for a write quorum of the keepers, so that a keeper is always a witness. It failed six tests that attach a
volume while the keepers are down, and was dropped: a failover would depend on storage nodes that hold none of the volume's data.
[A running keeper](bug-fenced-host-precedes-witness.md) is now asked first.

## Test

`FencedHostRestoreTest.FencedHostAcknowledgesNoWriteWhileNoWitnessRuns` is an expected failure.
