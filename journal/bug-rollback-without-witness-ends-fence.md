# A fenced host serves again on a rolled-back etcd

Found by the random simulation of branches. A volume is forced away from a paused host. etcd is rolled back past that, and every node that knows of
it stops. The host resumes, takes another mirror and acknowledges writes. The later restore refuses the volume.

## Status

Open; no fix was tried. Every running process is in the state that it would have if only the mirror had failed, and must then serve.
Only a quorum of replicas for each attachment and each lease change would differ, which would stop failover whenever those storage nodes are down.

## Test

`FencedHostRestoreTest.FencedHostAcknowledgesNoWriteWhileNoWitnessRuns` is an expected failure.
