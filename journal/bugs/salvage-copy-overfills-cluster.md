# The full copy of a salvage took the space of other volumes' dirty data

An independent tester (a model) found it by reading the fix that added the full copy. The script is
`salvage_copy_overfills_cluster`. A paused host could not destage 7.3 MiB of its 10 MiB afterwards. No release had it.

**Cause.** The manager committed 8 MiB at a time, and ignored the hosts' share of the free space.

**Fix.** The copy waits while the share is zero, and a commit takes at most half of the share, or 256 KiB.

**Test.** `LostMetadataSalvageTest.CopyWaitsForSpaceInAFullCluster` checks the wait, but not the remaining space.

**Not fixed.** The script still fails, with 2.3 MiB that do not fit. The cause is not confirmed: the share shrinks on the assumption
that hosts destage meanwhile, which a paused host does not. Deleting the incomplete copy lets the destage finish.
