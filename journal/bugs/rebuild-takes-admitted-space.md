# A rebuild took the space of admitted data

**Found by.** Reading: [the design of destage](../decisions/stripe-destage.md) calls repair's margin "a bound, not a proof". It had no script.

**Symptom.** A host could not destage while a server failed and its rebuild filled a drive. The host's commit then waited for ever, and its discards behind it.

**Cause.** The shares were half of the free space, and repair leaves only a margin of about 3% of each drive.

**Fix.** An admitted stripe [skips a full drive](admission-ignores-groups.md) if B2 allows it, which suffices for three racks, where a rebuild stays in its rack. With more racks, the shares
are at most half of what the rebuild of any one server would leave, if it spreads evenly, and at least half of the margins.

**Wrong turn.** The first limit applied to three racks too, and counted each rebuilt byte as a guest byte. In an outage of a half-empty cluster it cut the budgets to 1 MiB.

**Several servers.** The limit now covers the rebuild of the largest rack and of one more server, which is the failure model. That alone left
`AdmittedDataFitsAfterTheRebuildOfSeveralServers` at 0.25: its host admits the 1 MiB that a volume gets with any share, and repair left only 0.9 MiB of its small drives.
The margin is now at least 2 MiB, or an eighth of a smaller drive. `SharesFitIntoWhatTheRebuildOfARackAndAServerLeaves` covers the limit.
My first version subtracted a rack's whole size, which an independent tester (a model) noticed by reading: one large rack left an empty cluster only the margins
(`UnusableSpaceOfALargeRackLimitsNoShare`).

**What remains.** The rebuild of further servers can still take more, if the host cannot destage during all of it. Its commit then waits until another volume frees space, a lost
server returns or a drive is added.

**Tests.** `FullBackendTest.AdmittedDataFitsAfterARebuildHasFilledADrive` fails without the fix. `SpaceTrackerTest.SharesFitIntoWhatTheRebuildOfAServerLeaves` covers the limit.

**Cost.** A nearly full cluster with four or more racks has smaller dirty budgets. Four servers of 4 TB that are over 73% full allow about 80 GB for all hosts together.
Twelve servers in six racks have only the margins for their shares above about 72%.
