# A quiet volume's garbage blocked a full cluster's writes for five minutes

**Found by.** An independent tester (a model) of overload. Script: `quiet_volume_keeps_garbage_in_full_cluster`.

**Symptom.** One volume kept 33% garbage while another filled the cluster. A write waited 292 s.

**Cause.** The scheduler chose its timer once, and nothing woke it when the allowance fell. A pause after a round without gain lasted as long, and overwritten blocks counted as live
until a checkpoint that fullness did not request.

**Fix.** A waiting scheduler compares the store's policy every second. A lower allowance, another code, or a change of fullness starts a step, and the last two end the pause.
In a full cluster, any destage since the last checkpoint makes the next one urgent.

**Test.** `FullClusterTest.QuietVolumeIsCollectedWhenTheAllowanceFalls`.

**Cost.** One choice of a group each second for each open volume.
