# A drain asked the operator to migrate the VM of an import

**Found by** an independent tester (a model) of the operator's tools, with `drain_takes_import_for_vm.py`.

The staging volume of a restore or import is attached to a host that the manager chose, and the drain treated it as a guest's. It now detaches it, and a running command
continues on another host. `volume migrate`, which printed an empty socket path, and `schedule set` refuse a staging name like the other commands.

`DrainDependentsTest.StagingVolumeIsDetachedByADrainAndCannotMigrate` failed before, and the script passes. `StagingVolumeGetsNoSchedule` fails with the schedule's refusal reverted. There is no cost.
