# A clone paid for each run of its own and inherited blocks

**Found by.** An independent tester (a model). The script is `scattered_clone_reads_miss_rate.py`.

**Symptom.** After scattered writes of 4 KiB, reads of 16 KiB got 0.3 to 0.5 of the paid rate.

**Cause.** Such a read is up to four backend reads, and each was charged to the floor.

**Fix.** The floor grows by the extra reads, as for partial blocks. They count for at most three quarters of the volume's backend reads, so that cache hits
do not raise the floor of its writes. The script gives 1.05 or more.

**Test.** `TenantRateTest.CloneKeepsItsRateForReadsThatAlternateWithItsImage`: 0.34 before, 1.17 after.

**Limits.** The growth ends when the floors do not fit. A host with several shards was not measured.
