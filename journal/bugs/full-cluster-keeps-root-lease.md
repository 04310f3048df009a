# A detached volume kept its lease while its collection found no space

An independent tester (a model) found it by reading, in its part `fixes_of_space`. It has no script.

**Cause.** The release waited for a round of collection that fits, without a limit. Each host has only a few such leases, and
a deletion, which would free space, needs one too.

**Fix.** The release ends after 16 rounds in a row that did not fit, which takes about a minute.

**Test.** `FullClusterTest.ReleaseEndsAlthoughNoRoundFits`.

**Cost.** That volume's garbage stays until its next lease.
