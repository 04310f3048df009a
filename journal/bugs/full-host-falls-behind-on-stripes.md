# A full host falls behind on stripes

**Open.** Found by the first quiet run of `full-host` on stripes, after the chunk backend was deleted. That was too late: the
[comparison](../decisions/stripe-comparison.md) that justified the deletion used one volume in a closed loop. An earlier run on a busy
machine served 41,500 paid IOPS, and was wrongly put down to the other load.

Three alternating runs of 10 s over vhost-user, on 32 cores. 1e356d5 has 6 storage nodes; 6c375a4 has 11, with 8+3.

| | Paid IOPS served | Write p50, µs | Write p99 | Worst window |
|---|---|---|---|---|
| 1e356d5, tmpfs | 59,909 / 59,904 / 59,906 | 63 / 66 / 76 | 205 / 212 / 274 µs | 0.96 |
| Stripes, tmpfs | 44,094 / 44,050 / 51,580 | 208,667 / 499,122 / 110 | 8.9 / 7.4 / 4.7 s | 0 to 0.05 |
| Stripes, emulated drive | 37,738 / 47,164 / 26,238 | 2,466,251 / 453 / 3,925,869 | 10.7 / 8.0 / 10.7 s | 0 to 0.16 |
| The same, offering 120,000 | 38,421 / 40,490 / 28,495 | Seconds | 10.9 / 10.8 / 10.9 s | 0 to 0.01 |

One sequential writer gets 364 / 390 / 360 MB/s, against 802 / 812 / 693. The hypervisor withheld 33 to 183 CPU seconds from each set of
stripe runs and under 2 from the others, but the quietest one fell behind too.

**Cause.** The back thread is out of CPU time once collection runs. [back-thread.md](../decisions/back-thread.md) has the roofline and the
changes so far. With them, one run on a busy machine served 53,300 after 45 s of load, with a write p99 of 3.8 s.

**Still open at 550dee2**, which also encrypts. On the emulated drive after 60 s of load, three runs served 60,245, 52,686 and 60,244, with a write p99
of 848 µs, 7.8 s and 494 µs. The hypervisor withheld 17, 42 and 55 CPU seconds from their rounds, so its total does not explain the slow one.

There is no margin: offered 120,000, the host serves 51,500 to 59,100, where 1e356d5 serves 66,600 to 87,400. That is below 60,000, so a host that
has fallen behind may never catch up; this was not tested. In those overloaded runs, two shards were 91 to 98% busy and the third 31 to 38%.
On tmpfs, 5 s after the prefill, the p99 is 81 ms to 1.2 s even before collection. Neither was diagnosed.
[performance.md](../../docs/reference/performance.md) has every run. The sequential writer was not measured again, because the machine lacked fio.

**Expected failure.** `StormTest.FullHostKeepsItsRatesDuringCollection` runs the benchmark's 30 volumes at a tenth of their rates. Its CPU model was chosen to match the real host: every rate is served
until collection starts, and then 0.84 to 0.88 of them, with a worst window of 0.26 to 0.52 (twelve seeds). It notices a change in the events, messages and bytes for each request, and in the fairness.
It cannot notice faster or slower code, and the simulated host has one CPU and no `SliceScheduler`.
