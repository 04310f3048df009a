# After slow reads, a host left a hung storage device late

**Found by.** A comparison of the documents with those of the previous release.

**Symptom.** A read must leave a failed node within 1.1 s, even if that answers pings. The fix for read
overload had raised this to four times the host's mean read latency.

**Cause.** A host cannot tell a long queue from a hung device, and hedging a queued read adds to an overload.

**Fix.** The shard can tell. While the host's mean latency is above 125 ms, the first call of a read asks it to
fail once its device has completed nothing for 0.9 s. Later calls wait, or no read would complete if every
device were that slow.

**Cost.** One extra device read for each read while every operation takes over 0.9 s.

**Tests.** `RecoveryProgressTest.ReadsLeaveAHungDeviceWhateverTheEarlierLatency`, which failed before the fix,
and `ReadCompletesIfEveryDeviceTakesSeconds`.
