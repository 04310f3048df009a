# Read cache measurements

The figures are from a 32-core AMD EPYC virtual machine under other load.

## Miss ratios

```sh
ninja -C build/release cache_trace_benchmark && bench/cache_traces.py --traces DIRECTORY --seed 2
```

This simulation runs the production index and stream detection with instant I/O. Every figure is a
count of blocks divided by the blocks read. Size is a share of the distinct blocks read.

- *LRU*, *ARC* and *Policy* are miss ratios under equal terms: no read-ahead, and writes only update
  resident blocks. LRU and ARC are the textbook, fully associative algorithms.
- *Complete* is the miss ratio with read-ahead, the admission of writes, and hits in the log until a destage every 10,000 requests. It is a lower bound, since
  a real read-ahead can be late.
- *Backend reads* belongs to *Complete* and includes read-ahead. For LRU and ARC it is the miss ratio.
- *Written blocks* and *Device writes* are the fills and updates of *Complete*, in blocks and in operations.

| Trace | Size | LRU | ARC | Policy | Complete | Backend reads | Written blocks | Device writes |
|---|---|---|---|---|---|---|---|---|
| P3 | 1% | .8852 | .8836 | .8851 | .8214 | .8966 | .8966 | .5306 |
| P3 | 10% | .7339 | .6205 | .5906 | .5411 | .6225 | .6225 | .4506 |
| P3 | 40% | .2625 | .2516 | .2534 | .2241 | .2681 | .2681 | .1808 |
| OLTP | 1% | .5834 | .5459 | .5389 | .3473 | .5503 | .5503 | .5058 |
| OLTP | 10% | .3348 | .3273 | .3192 | .1245 | .3297 | .3297 | .2540 |
| OLTP | 40% | .2296 | .2310 | .2292 | .0281 | .2328 | .2328 | .1070 |
| CloudPhysics | 1% | .9219 | .9239 | .9248 | .3312 | .7693 | .7750 | .2864 |
| CloudPhysics | 10% | .9160 | .8584 | .8410 | .2932 | .7234 | .8187 | .3441 |
| CloudPhysics | 40% | .8273 | .7626 | .7238 | .2327 | .5769 | .9027 | .2304 |
| Zipf | 1% | .5473 | .4520 | .4463 | .4463 | .4463 | .1177 | .1177 |
| Zipf | 10% | .3177 | .2687 | .2622 | .2622 | .2622 | .1943 | .1943 |
| Zipf | 40% | .1748 | .1636 | .1626 | .1626 | .1626 | .1626 | .1626 |
| Moving Zipf | 1% | .7987 | .7099 | .7097 | .7097 | .7097 | .2469 | .2469 |
| Moving Zipf | 10% | .5500 | .5313 | .5404 | .5404 | .5404 | .5404 | .5404 |
| Moving Zipf | 40% | .3340 | .3359 | .3444 | .3444 | .3444 | .3444 | .3444 |
| Recency | 1% | .5188 | .5191 | .5147 | .5147 | .5147 | .5147 | .5147 |
| Recency | 10% | .3734 | .3779 | .3675 | .3675 | .3675 | .3675 | .3675 |
| Recency | 40% | .3126 | .3116 | .3110 | .3110 | .3110 | .3110 | .3110 |
| Zipf and scan | 1% | .6320 | .5442 | .5475 | .5475 | .5475 | .1071 | .0727 |
| Zipf and scan | 10% | .4938 | .4577 | .4611 | .4611 | .4611 | .3441 | .1720 |
| Zipf and scan | 40% | .4264 | .4207 | .4158 | .4158 | .4158 | .4158 | .1426 |
| Zipf and loop | 1% | .7103 | .6112 | .6118 | .6118 | .6118 | .0847 | .0641 |
| Zipf and loop | 10% | .5711 | .5008 | .4924 | .4924 | .4924 | .1822 | .1124 |
| Zipf and loop | 40% | .4888 | .4551 | .3631 | .3631 | .3631 | .3631 | .2128 |
| Files | 1% | .9834 | .9044 | .8680 | .1591 | .7011 | .6398 | .3072 |
| Files | 10% | .5522 | .4950 | .4708 | .1115 | .5554 | .5866 | .2248 |
| Files | 40% | .2740 | .2601 | .2444 | .0664 | .3212 | .3851 | .0970 |
| Full host | 1% | .7586 | .6487 | .6406 | .5640 | .5640 | .2250 | .1425 |
| Full host | 10% | .5175 | .4568 | .4469 | .4183 | .4183 | .8852 | .5128 |
| Full host | 40% | .2884 | .2787 | .2712 | .2508 | .2508 | 1.3666 | .6802 |

P3 and OLTP are from Megiddo and Modha, "ARC: A Self-Tuning, Low Overhead Replacement Cache", FAST
2003. CloudPhysics is a short sample from Waldspurger et al., FAST 2015. The other traces are synthetic.
OLTP numbers its pages in the order of their first use, which flatters read-ahead.

`bench/cache_replay.py --traces DIRECTORY P3 --size 10%` replays a trace on real processes, over NBD at
depth 1. They miss 0.576 of P3 at 10%, 0.232 at 40%, and 0.126 of OLTP at 10%. Directly after a bulk write,
while the log still holds its space, P3 at 10% misses 0.675.

## Scans, neighbours and read-ahead

```sh
bench/cache_scan.py scan isolation read-ahead
```

Real processes on tmpfs, a 48 MiB cache, and libnbd at depth 1. The hot set is idle during the scan,
which reads ten times the cache. The table has the drop of its hit ratio in points; the Zipf rows
have a sampling error of about 0.4.

| Hot set | Scanner | 4 KiB reads | 64 KiB | 1 MiB |
|---|---|---|---|---|
| Uniform, 60% of the cache (100% hits) | Same volume | 0.0 | 0.0 | 0.0 |
| | Neighbour | 0.0 | 0.0 | 0.0 |
| Zipf 0.99 over 2.5 times the cache (88% hits) | Same volume | 0.5 | 0.4 | 1.0 |
| | Neighbour | 0.8 | 0.8 | 0.2 |

A uniform hot set above seven eighths of the cache can lose the excess to a scan.

A neighbour that keeps rereading 1.5 times the cache leaves an idle working set of 35% of the cache
at 100% hits, and has 40% hits itself.

Read-ahead, in two runs against storage nodes on tmpfs. Descending reads get none, and are the control.

| Request | Descending | Ascending | Hits when ascending |
|---|---|---|---|
| 4 KiB | 19 to 20 MB/s | 59 to 60 MB/s | 99% |
| 64 KiB | 167 to 192 MB/s | 222 to 239 MB/s | 97% |

## Memory and CPU

The index takes 0.2% of the device, whether blocks are scattered or not. the manual
has the memory of all indexes together.

A read of up to 16 KiB is served at once. A longer one starts its misses at once, and copies and
verifies its hits in background slices. Fills, destage updates and removals take turns in slices of
about 5 µs. They pass their buffers to the device, and copy only slices of much larger ones.

`cache_cpu_benchmark` uses a full 12 GiB cache, and a device and backend that complete at once, so its
times omit the device's copy: 0.5 to 1.1 µs for a block on tmpfs.

| Operation, three runs | µs per block | p99 of a slice, µs | p99.9 |
|---|---|---|---|
| Hit, 4 KiB | 1.2 to 1.5 | 2 | 3 |
| Miss and fill, 4 KiB | 2.2 to 2.7 | 3 to 4 | 27 to 40 |
| Miss and fill, 256 KiB | 0.5 to 0.6 | 4 to 5 | 7 to 11 |
| 4 MiB destage round, scattered resident blocks | 0.5 to 0.7 | 5 | 39 to 47 |
| The same, other blocks | 0.5 to 0.6 | 9 to 10 | 46 to 69 |

The times include polls for I/O, interrupts and preemption.
