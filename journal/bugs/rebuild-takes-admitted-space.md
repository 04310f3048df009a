# A rebuild took the space of admitted data

**Found by.** Reading: [the design of destage](../decisions/stripe-destage.md) calls repair's margin "a bound, not a proof". It had no script.

**Symptom.** A host could not destage while a server failed and its rebuild filled a drive. The host's commit then waited for ever, and its discards behind it.

**Cause.** The shares were half of the free space, and repair leaves only a margin of about 3% of each drive.

**Fix.** The shares are at most half of what the rebuild of any one server would leave: the free space less that server's data, and at least the margins. An admitted stripe also
[skips a full drive](admission-ignores-groups.md) if B2 allows it.

**What remains.** The rebuild of several servers can still take more, if the host cannot destage during all of it. Its commit then waits until another volume frees space, a lost
server returns or a drive is added.

**Tests.** `FullBackendTest.AdmittedDataFitsAfterARebuildHasFilledADrive` fails without the fix. `SpaceTrackerTest.SharesFitIntoWhatTheRebuildOfAServerLeaves` covers the limit.

**Cost.** A cluster of few servers has smaller dirty budgets once one server's data exceeds the free space. With four drives of 4 TB, all hosts together keep about 80 GB.
