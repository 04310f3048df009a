# Paid rates on the chunk backend

The last figures before [stripes](rates-on-stripes.md) replaced it. The commands are those of commit 1e356d5.

## Figures

Each figure is the lowest rate of any volume in a sliding one-second window, as a fraction of its
paid rate. The target is 0.95 with 90% utilization when saturated, and 0.90 otherwise. Bold figures
miss it.

### Simulated

11 volumes, two of them at depth 1, on 6 storage nodes. Each figure is the worst of four seeds, which
`--gtest_random_seed` selects.

```sh
build/release/backend_simulation_test --gtest_filter='RateControl*' --gtest_output=json
```

| Scenario | Reads | Writes | Mixed | Utilization |
|---|---|---|---|---|
| Floors at 70% | 1.40 | 1.25 | 1.18 | 98 to 99% |
| Capacity halves | 1.13 | 0.99 | 1.00 | 96 to 99% |
| One node at half speed | 2.06 | 1.06 | 1.28 | 99%, 66%, 95% |
| Rebuild | 1.28 | 1.06 | 1.11 | 93 to 98% |
| Floors at 140% (ideal 0.71) | 0.68 | **0.61** | 0.65 | 95 to 99% |
| Disks with a quota | 1.36 | 1.22 | 1.21 | 96 to 98% |
| The quota halves | 0.97 | 0.97 | 0.94 | 93% |
| The storage nodes' links saturate | 1.02 | 1.21 | 1.03 | 91 to 97% |
| One host's link saturates | 1.34 | 1.28 | 1.33 | 95 to 96% |

`PaidRateTest` in `cluster_simulation_test` measures at the guest, through the dirty budget, at 500 IOPS:

| Scenario | Range over seeds |
|---|---|
| Mixed guests for 8 s after the capacity halves | 0.91 to 0.98, for 24 |
| The same through a whole checkpoint | **0.86** to 0.91; 9 of 12 miss |
| Writers while a storage node stops answering | 0.99 to 1.00, for ten |
| Writers on devices with syncs of 50 ms | **0.85** to 1.44; 1 of 30 misses |

### Storms

Real processes on five fully loaded cores: 12 hosts in four racks, and six storage nodes that model 4,000 IOPS each. 24 writers
in one rack saturate the backend, with 135 or 690 MiB of dirty data. Nine bystanders offer 300 mixed IOPS. No command failed.

| Event | Bystanders' worst window in each run |
|---|---|
| That rack dies, and its volumes are attached elsewhere at once | **0.89**, 0.90, 0.91, 0.94 |
| Its volumes migrate at once | 0.90, 0.91, 0.91 |
| 45 clones boot | 0.91, 0.92 |
| A tenant offers 1.5 GB/s | 0.97, 0.98 |

### Modelled devices

60 volumes on 3 hosts, and 6 storage nodes on tmpfs, all real processes on one 8-core virtual machine.
Four volumes have depth 1. The paid rates of 500 to 20,000 IOPS are scaled by 0.3 for reads, 0.15 for
writes and 0.2 for mixed. Nearly all volumes then have 75 to 150 IOPS, so one request moves a window by
about 1%. Read hits are subtracted. Each figure is one run of 8 s. This table and the later ones were measured without
the reserve for small budgets. With it, real writers with a budget of 2.1 s keep 0.98 when a storage node fails.

```sh
bench/rate_control.py SCENARIO --workload reads|writes|mixed --rate-scale SCALE --cache-mib SIZE \
  --working-set-mib 2048 --warm-up 4 --output-directory PLOTS
```

| Workload | Cache, and dirty budget | `saturated` | `halved` | `hot-node` | `rebuild` | Utilization when `saturated` |
|---|---|---|---|---|---|---|
| Reads | 128 MiB | 1.31 | 1.06 | 1.54 | 1.04 | 98% |
| Writes | 1,280 MiB, 11 s | 1.09 | 1.00 | 1.01 | 1.00, 1.00 | 91% |
| Writes | 256 MiB, 2 s | 1.11 | 1.01 | 1.00 | **0.57**, **0.65** | 92% |
| Mixed | 256 MiB, 2 s | 1.07 | 0.93, 0.93 | 1.01, 0.98 | **0.75** | 96% |
| Mixed | 1,536 MiB, 10 s | 1.07 | **0.89**, **0.88** | **0.42** | 0.98, 0.93 | 96% |

In the last row the caches can hold the working set, so the figures of readers depend on the estimate
of their hits. The 0.42 is a reader that was becoming fully cached; the volumes that write got 0.99.
A mixed load at a scale of 0.5 with those caches got **0.13** at 81% utilization, probably because it
exceeds the machine's cores. The full scale has not been measured with the present controller.

| Scenario | Result |
|---|---|
| `oversubscribed` (ideal 0.71) | Means of 0.71 to 0.72 for reads, 0.60 to 0.74 for writes and 0.68 to 0.80 for mixed. Worst windows of 0.66, 0.53 and 0.59 |
| `weights` | Spare rates within 1% of 1:2:4 for reads and 3% for writes, on one host and across hosts. One writer was **33%** short while 60 idle volumes shared the dirty budgets |
| `single --single-capacity 24000` | At weights 1 and 1,000,000: 99% of the devices' limit for reads, and 91 and 88% for writes, before syncs |

### Real disks

6 storage nodes on separate 2-core virtual machines, and the hosts on one with 8 cores and caches of
256 MiB. The idle read latency is 4 to 5 ms, with much jitter. Paid rates are scaled to the capacity, and
those at depth 1 are at most half of the inverse idle latency. Each disk has a quota of 3,000 IOPS for
reads and as much for writes, of which a sync takes up to 10. Each row has two runs.

```sh
bench/rate_control.py SCENARIO --config client.toml --quota 18000 --floor-fraction FRACTION
```

| Scenario | Deep queues | Depth 1 | Other |
|---|---|---|---|
| Reads, floors at 70% of the quota | 0.98, 1.14 | **0.90**, 1.06 | 94 and 99% of the quota |
| Writes at 50% | 0.96, 1.00 | 0.98, 0.98 | **62%** of the quota. The hypervisor withheld 13% of the CPU time |
| Mixed, with writes at 45% | **0.84**, **0.86** | 0.97, 0.99 | The worst volumes have 48 IOPS. 11% withheld |
| Reads at 140%, one run | 0.41 | 0.68 | Means from 0.67 to 0.74 |
