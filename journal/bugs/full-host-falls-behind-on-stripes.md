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
