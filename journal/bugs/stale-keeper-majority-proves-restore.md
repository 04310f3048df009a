# A majority of keepers that had been down proved an outdated map

Found by an independent tester (a model), whose part was "review of the restore fixes". The script is
`stale_keeper_majority_proves_restore.py`. etcd and the two running keepers of five were lost. After the
restore, 25 of 64 reads returned old data.

## Cause

Changes of the placement map do not wait for a majority of the replicas, so [counting lost
keepers](lost-node-restores-stale-map.md) did not suffice.

## Fix

Positions have a map version, so the hosts show that the source's map is outdated. The map is then checked
against the devices, and if a storage node or its journal is missing too, every volume is refused.

## Test

`RestoreFaultTest.MajorityThatMissedChangesOfTheMapProvesNothingWithoutTheOthers`.
The test fails without the refusal.

## Costs and alternatives

The first version used the latest map version. During a rebuild some host is often ahead of every keeper by
milliseconds, so a loss of the control plane could have refused a whole fleet. Positions now have the version
of 3 s ago, and a map change of the last 3 s is not noticed.
