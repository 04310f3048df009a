# A paced checkpoint stalled writers for seconds

**Found by.** An independent tester (a model) of the last fixes. The script is `slow_checkpoint_stalls_writers.py`. It is a regression of
[checkpoint-takes-paid-rate](checkpoint-takes-paid-rate.md).

**Symptom.** On devices of 500 IOPS with a table cache of 8 MiB, random writes stalled for 2 to 8 s instead of 0.1 s.

**Cause.** A checkpoint starts without urgency, and its first 64 writes got their start times at once, at 5% of the device. When the commit
loop then had to wait for the checkpoint, the higher urgency did not affect them. The earlier minimum of 200 IOPS had hidden that.

**Fix.** Full urgency starts the waiting writes and resets their clock. The script's longest stall is 0.2 s, in two runs. No cost is known.

**Test.** `DeviceSchedulerTest.FullUrgencyStartsThePacedCheckpointWrites` completed 10 of 64 writes without the fix.
