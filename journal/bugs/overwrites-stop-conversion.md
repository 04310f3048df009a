# Overwrites stopped the conversion of a nearly full cluster

**Found by** a tester, on real processes, without a fault. Devices of 1,536 MiB with 1,150 MiB of data pass the space check. A guest then
overwrote 211 MiB ahead of the copy. Each overwrite takes a new stripe, and its chunk is freed only when the copy passes it. At 98% the hosts' share
was zero, and the copy waited like a guest's write, although only it could free space.

**Fix.** The copy of a legacy layer does not wait for the share. While that is zero, it reports its progress before each commit of 1 MiB, so it
frees about what it writes. It can still use up the margin, by the summaries' overhead, on a long way to the first overwritten chunk.

**Test.** The tester's script needs a released binary. It stopped at both of its sizes before the fix, and completes at both after it.
`ConversionTest.CopyContinuesWhileGuestsWaitForSpace` fails with the fix reverted. Its mock frees no chunk, so it checks only the first commit.

**Open.** The space check reserves nothing for dirty data or overwrites. `NodeThatPassesTheSpaceCheckStoresAnOverwriteOfEveryBlock` is the expected failure: the fullest
drive of 32 MiB that passes can store new versions of 0.35 of its blocks before a chunk is freed. It measures that margin, and runs no host.
