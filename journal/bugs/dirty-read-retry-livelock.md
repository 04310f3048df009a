# A burst of reads of dirty data hung two hosts

An independent tester (a model) found it in its part `hostcore`. The script is `dirty_read_retry_livelock`. 38 of 64 reads of
1 MiB never completed, destage stopped, and the owner's memory grew.

**Cause.** Every dirty extent was read at once. Time in the device's queue counted towards a timeout of 2 s, after which the
whole guest read was repeated while the device still had the abandoned reads.

**Fix.** `CopyCallWindow` bounds a shard's calls to each log, separately for guest reads, background reads, repair writes and
listings. A started call keeps its part of the window even if it is abandoned. A call times out only when the log has
completed none for 2 s, or for twice its latest latency. A part of a read whose record was trimmed meanwhile is repeated
alone.

**Test.** `ReadBurstTest.DirtyReadsCompleteAtSpeedOfCacheDevice`. In the script all reads complete in 5.5 s, as in the
control.

**Cost.** A shard has at most 1 MiB of guest reads and 2 MiB of background reads in flight to one log. The effect on a fast
device was not measured.
