# The cost of write log format 2 on a full host

## Result

Commit 89d9c99 has [write log format 2](log-format-2.md) and the witness, and 1e356d5 precedes them. Both use three replicas here.
Latencies are of 4 KiB writes, in µs, as the median of three runs and their range.

| Protocol | Commit | p50 | p99 | p99.9 |
|---|---|---|---|---|
| vhost-user | 1e356d5 | 68 (56 to 83) | 224 (195 to 309) | 602 (438 to 2,753) |
| vhost-user | 89d9c99 | 74 (68 to 83) | 307 (291 to 313) | 1,409 (1,368 to 1,737) |
| NBD | 1e356d5 | 121 (112 to 155) | 1,229 (852 to 2,073) | 4,620 (3,178 to 4,850) |
| NBD | 89d9c99 | 111 (107 to 157) | 889 (803 to 1,851) | 2,982 (2,785 to 4,817) |

- **Over vhost-user the tail probably got worse.** The median p99 rose by 37%, and the median p99.9 is 2.3 times as high. Both lie inside the
  range of 1e356d5, but only because of its second run, in which the hypervisor withheld the most CPU time. Three runs do not settle it.
- **All three runs of 89d9c99 miss the target** of 60 / 200 / 1,000, at each percentile. 1e356d5 meets it in one of three.
- Over NBD the ranges overlap, and no cost is visible. All six runs miss the target of 400 for the p99.
- A host uses 4.0 cores in every run. Its threads poll, so that figure cannot show a cost.

The comparison covers every change between the commits. The log format and the witness were not measured separately.

## Method

The versions alternated on an otherwise idle 32-core AMD EPYC virtual machine, with 70 GiB of memory touched beforehand.
Everything is on tmpfs, threads are pinned, and TLS and syncs are on. In each checkout:

```sh
scripts/build
bench/performance.py full-host
bench/performance.py full-host floor --protocol vhost-user --duration 10
```

Every run completed 59,903 to 59,920 paid I/Os a second. The load generator verifies every read, and none was wrong.

## Every run

Latencies are p50 / p99 / p99.9 in µs. The floor is the polling one. The last column is the time for which the virtual CPUs
waited for the hypervisor during a whole round of about 150 s, which held both protocols and [a backend measurement](stripe-comparison.md).

vhost-user, 10 s:

| Commit, run | 4 KiB write | Write above 16 KiB | Read | Floor | Host cores | Storage cores | CPU wait, s |
|---|---|---|---|---|---|---|---|
| 1e356d5, 1 | 68 / 224 / 602 | 766 / 4,522 / 11,928 | 37 / 1,401 / 3,899 | 21 / 46 / 116 | 3.99 | 4.30 | 0.55 |
| 89d9c99, 1 | 83 / 307 / 1,368 | 1,044 / 6,521 / 11,403 | 67 / 1,745 / 4,227 | 24 / 45 / 88 | 3.98 | 3.96 | 0.57 |
| 1e356d5, 2 | 83 / 309 / 2,753 | 1,090 / 5,571 / 9,372 | 54 / 2,146 / 5,276 | 22 / 37 / 82 | 3.99 | 4.69 | 4.21 |
| 89d9c99, 2 | 74 / 313 / 1,409 | 877 / 5,898 / 10,420 | 47 / 1,483 / 3,981 | 26 / 54 / 96 | 3.99 | 4.11 | 0.45 |
| 1e356d5, 3 | 56 / 195 / 438 | 561 / 3,326 / 5,112 | 33 / 1,237 / 3,457 | 22 / 46 / 95 | 3.98 | 3.69 | 0.78 |
| 89d9c99, 3 | 68 / 291 / 1,737 | 750 / 5,374 / 11,862 | 40 / 1,556 / 3,932 | 19 / 39 / 91 | 3.98 | 3.64 | 0.52 |

NBD, 20 s:

| Commit, run | 4 KiB write | Write above 16 KiB | Read | Host cores | Storage cores |
|---|---|---|---|---|---|
| 1e356d5, 1 | 112 / 1,229 / 4,850 | 1,130 / 7,635 / 11,928 | 98 / 2,163 / 5,636 | 3.99 | 4.53 |
| 89d9c99, 1 | 111 / 889 / 2,982 | 1,139 / 6,259 / 9,306 | 93 / 1,778 / 4,456 | 3.99 | 4.19 |
| 1e356d5, 2 | 155 / 2,073 / 4,620 | 1,827 / 8,716 / 14,090 | 132 / 2,474 / 5,571 | 3.98 | 4.54 |
| 89d9c99, 2 | 107 / 803 / 2,785 | 1,049 / 6,128 / 9,830 | 89 / 1,712 / 4,358 | 3.98 | 4.14 |
| 1e356d5, 3 | 121 / 852 / 3,178 | 1,311 / 6,881 / 10,289 | 105 / 1,720 / 4,456 | 3.97 | 3.87 |
| 89d9c99, 3 | 157 / 1,851 / 4,817 | 1,802 / 8,258 / 12,124 | 146 / 2,294 / 5,439 | 3.98 | 4.39 |

## Against the first version

2b07789 has neither pinning nor vhost-user in its load generator, so both versions ran unpinned over NBD, for 20 s, alternating on a second machine
of the same type. Each used its own generator. The first version's smaller default sizes were raised to the current ones:

```sh
# In 2b07789
sed -i 's/"--hosts", 2, "--cache-size", "2GiB"/"--hosts", 2, "--cache-size", "4GiB"/
        s/"--working-set", "4GiB"/"--working-set", "6GiB"/' bench/performance.py
bench/performance.py full-host --cluster-options '--storage-nodes 6 --storage-shards 1' --bench-options '--warm-up 5'
# In 89d9c99
bench/performance.py full-host --no-pin
```

| Commit, run | 4 KiB write | Read | Read misses | Host cores | Storage cores | CPU wait, s |
|---|---|---|---|---|---|---|
| 2b07789, 1 | 631 / 4,162 / 10,551 | 279 / 4,620 / 9,765 | 44.7% | 5.33 | 3.85 | 9.13 |
| 89d9c99, 1 | 194 / 2,900 / 7,471 | 182 / 3,047 / 6,980 | 37.1% | 3.99 | 4.63 | 0.76 |
| 2b07789, 2 | 522 / 3,047 / 7,635 | 227 / 4,456 / 9,437 | 44.6% | 5.31 | 3.74 | 1.51 |
| 89d9c99, 2 | 164 / 1,950 / 5,210 | 162 / 2,605 / 6,259 | 37.0% | 3.99 | 4.47 | 0.30 |
| 2b07789, 3 | 528 / 3,588 / 18,874 | 231 / 4,325 / 12,452 | 44.5% | 5.31 | 3.76 | 3.08 |
| 89d9c99, 3 | 177 / 2,998 / 8,225 | 186 / 3,375 / 7,471 | 37.9% | 3.99 | 4.96 | 1.00 |

The write's median p50 fell from 528 to 177 µs, on 4.0 cores instead of 5.3. Its p99 fell only from 3,588 to 2,900, which is less than
the spread between runs, and the hypervisor delayed the first version more. The storage nodes use 23% more CPU time.
The CPU wait here is for a run of about 60 s. These runs have no floor measurement.
