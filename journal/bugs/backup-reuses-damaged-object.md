# A new backup reused a damaged object

The guide stated it as a limit. An incremental, resumed or repeated `backup create` succeeded, although the backup could not be restored.

**Cause.** A listing was the only check of a reused pack.

**Fix.** A creation reads and authenticates each object that it reuses, and stores the data of a damaged one again. A backup with a
damaged manifest or index is no parent, where the creation failed before.

**Rejected.** Sizes and ETags from the listing miss changed bytes in a directory, and bit rot on a server. Marks left by `verify` help
only after one has run.

**Tests.** `CreationReusesNoDamagedObject` and `ResumedCreationReusesNoDamagedObject` failed before.

A tester (a model) then read that a replacement which was killed before it deleted the damaged instance was never completed. A
repeated creation now checks every instance; `RepeatedReplacementLeavesNoDamagedBackup` failed before.

**Cost.** An incremental backup reads the volume's unchanged data from the repository, so it takes about as long as a `verify` of that
backup, and causes that egress. It still reads only the changes from the cluster, and stores only those.
[Verification records](../decisions/backups-that-scale.md) later limited that read to once in seven days.
