# A writer misses its rate after a burst (open)

**Found by.** An independent tester (a model). The script is `burst_writer_misses_rate.py`.

**Symptom.** Seconds after a burst on a saturated backend, a writer with 100 paid IOPS got windows of 0.3 to 0.6.

**Probable cause.** The round size that an idle backend has allowed is kept for ever. A round of 1,024 I/Os at the floor then frees no space for 10 s.

**Dropped fix.** That size was limited to two full rounds and decayed between rounds, with a time constant of 1 s. One run of the script then gave 1.02; it had failed in six of eight.
But `StorageCpuOverloadTest` fell to 0.77, and no test showed the gain.

**Failed tests.** The simulator kept the rate and had short rounds without the fix: after a fill or light writes, with the neighbour on either host, and with requests of 16 or 256 KiB.
The script does not fail every time.
A port to pytest with fio kept the rate in all 12 runs and was dropped. Two later runs of the script passed too, without a fix, so the one pass with the dropped fix proves little.

**Expected failure.** The simulator shows the symptom once the neighbour's weight leaves no spare rate and the dirty budget is small. `WriterWithALowRateKeepsItAfterABurst`,
with a budget of two seconds, gets windows of 0.51 to 0.89 with twelve seeds. With four times that budget, one seed in four got 0.53.
The misses also occur if the writer never exceeds its paid rate, so the burst is not their cause there, and the real bug may have another one.
