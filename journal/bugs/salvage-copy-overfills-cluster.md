# The full copy of a salvage took the space of other volumes' dirty data

An independent tester (a model) found it by reading the fix that added the full copy. The script is
`salvage_copy_overfills_cluster`. A paused host could not destage 7.3 MiB of its 10 MiB afterwards. No release had it.

**Cause.** The manager committed 8 MiB at a time, and ignored the hosts' share of the free space.

**Fix.** The copy waits while the share is zero, and a commit takes at most half of the share, or 256 KiB.

That did not suffice: 2.3 MiB still did not fit. The share shrinks on the assumption that hosts destage meanwhile, which a
paused host does not. All shares together are half of the free space, so the copy now waits once it has halved the share,
unless every lease holder with a log answers. The salvage's record keeps that share for a repeated command.

**Test.** `FullClusterSalvageTest`.

**Cost.** A copy that needs over half of the free space waits until such a host is started or removed. The command names it.
