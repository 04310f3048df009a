# Misaligned zeroing paid for each of its records

**Found by.** An independent tester (a model). The script is `misaligned_zeroes_miss_rate.py`.

**Symptom.** Requests of 4 KiB got 0.5 to 0.6 of the paid rate.

**Cause.** Each edge is a record of its own, and admission counted each record as a paid I/O.

**Fix.** The records share one paid I/O, and the rest counts as overhead. `limit_iops` still counts each.

**Test.** `TenantRateTest.MisalignedZeroingKeepsItsRate`: 0.53 before, 1.0 after. Requests of 12 KiB went from 0.35 to 0.90.

**Still open.** In the script the neighbour's weight leaves no spare rate. The mean is now 1.03, but single seconds get 0.71.
That run shared its CPUs with another cluster. The simulator gives 0.99 for requests of 4 KiB on fast drives.
With requests of 12 KiB and syncs of 30 ms it gives 0.20 to 0.77 for twelve seeds, which is the expected failure `MisalignedZeroingKeepsItsRateWithSlowSyncs`.
