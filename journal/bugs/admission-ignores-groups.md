# Admission counted free space that no group could use

**Found by.** Two independent testers (models), of the stripes and of overload. Scripts: `unequal_servers_stall_destage`,
`grown_cluster_fills_without_stopping_admission`.

**Symptom.** With servers of unequal size, or after three servers joined eleven, a filling cluster admitted writes that it could not destage. Discards waited behind
them for good. Health was `degraded`, and did not say that the backend was full.

**Cause.** The hosts' share came from the free space of each rack and server, as if a stripe could use any drives. It can use only an existing group, and one full
member excluded a group.

**Fix.** `GroupSpace` divides each drive's free space among its replicated groups, and a group holds what its smallest part holds. That is a packing which exists, and it
is zero exactly when every group has a full member. Managers and hosts use the same class, so a host's estimate between two reports follows the drive that limits it.
The garbage allowance uses the same measure for the usual code. As a last resort, an admitted stripe skips a drive that has refused it, if B2 still holds.

**Rejected.** One slope for all drives in the host's estimate is either too optimistic beside one small drive, or three times too pessimistic in an even cluster.

**What remained** is [fixed too](grown-cluster-stays-unbalanced.md).

**Tests.** `UnevenDrivesTest.GrownCluster*` stalls a write without the fix. `UnequalServers*` fails there only at its later collection.
`FullDriveStopsOnlyWritesThatAreNeitherAdmittedNorReserved` replaces a test that required destage to wait for one full drive of three.

**Cost.** With 7,200 drives the computation takes a manager 130 ms and a host 10 ms. My first version ran it at every poll and report. A manager now waits 0.5 ms for each drive
between two, and a host starts only when the drives' responses could have changed its share by a sixteenth. `ClusterSpace` has other fields; a host and a manager of different releases use only the reported share. A skipped unit is rebuilt from the reserve for repair.
