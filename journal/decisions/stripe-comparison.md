# Stripes against three replicas

## Result

Medians of three runs, for each 4 KiB of guest data. Stripes save space, network bytes and small device writes.
They cost host CPU time, and **their throughput is lower in all four workloads**.

| Figure | Three replicas | 8+3 stripes | Better |
|---|---|---|---|
| Raw bytes per guest byte: filled / busy / at rest | 3.00 / 3.00 / 3.00 | 1.39 / 2.22 / 1.51 | Stripes |
| Random write: device operations | 3.01 | 0.09 | Stripes |
| Random write: storage bytes received | 12,308 | 9,695 | Stripes |
| Random write: device bytes written, and read | 16,577 and 0 | 13,918 and 6,338 | Replicas, in the sum |
| Random write: CPU time of storage nodes and of hosts, µs | 46 and 30 | 25 and 44 | Stripes, by 9% in the sum |
| Random write, MB/s | 256 | 223 | Replicas |
| Sequential write, MB/s | 773 | 512 | Replicas |
| Cold random read, MB/s | 92 | 80 | Replicas |
| Fragmented sequential read, MB/s | 1,067 | 533 | Replicas |
| Fragmented sequential read: device operations | 0.01 | 0.40 | Replicas |

## Method

Three replicas are commit 1e356d5, and stripes are 89d9c99. The versions alternated on an otherwise idle 32-core AMD EPYC
virtual machine. Each cluster has 11 storage nodes in 6 racks, with one shard for each process and no pinning. Every drive
is a loop device over tmpfs. With both commits built by `scripts/build`, run as root in the checkout of 89d9c99:

```sh
TWINBLK_BINARY=CHECKOUT_OF_1e356d5/build/release/twinblk bench/backend_cost.py --size-mib 2048 --cluster-options ""
bench/backend_cost.py --size-mib 2048
```

fio drives one volume over NBD in a closed loop, with incompressible data. It fills the volume, overwrites twice its size at
random, and then once more for the measurement. A write phase lasts until it is destaged. Each read phase runs on another host.
The cold random reads verify a sample of 64 MiB, and passed in all six runs. The sequential reads are not verified.

## Limits

- **The volume has only 2 GiB**, so the stripes' map and the replicas' block tables fit in memory. That flatters the replicas, which pay
  no device operation for a block table miss here. The cost of a map miss at production size is not measured either.
- **On a loop device the kernel counts a hole punch as written bytes.** Device bytes written (`device_written_bytes`) are therefore an upper bound,
  and storage bytes received (`storage_received_bytes`, from TCP's counters) are given beside them. The difference was not split into punches and metadata.
- On tmpfs a small device operation costs only CPU time, so the throughput says little about real drives. Nothing was measured on NVMe or across a physical network.
- The overwrites are uniform, without a hot set. No drive or node failed.
- The commits also differ in [the write log's format](log-format-cost.md), so the host's CPU time and the write throughput include that change.

## Every run

Figures other than MB/s are for each 4 KiB of guest data. They cover all processes of a role, background work included.
A ratio is stripes over replicas, and is omitted where the replicas' figure is below 1.

### Raw bytes per guest byte

| State | Replicas, runs 1 / 2 / 3 | Stripes, runs 1 / 2 / 3 | Ratio of medians |
|---|---|---|---|
| After the sequential fill | 3.00 / 3.00 / 3.00 | 1.39 / 1.39 / 1.39 | 0.46 |
| Directly after the random writes | 3.00 / 3.00 / 3.00 | 2.22 / 2.06 / 2.24 | 0.74 |
| At rest, after the volume moved | 3.00 / 3.00 / 3.00 | 1.51 / 1.51 / 1.51 | 0.50 |

### Sequential writes of 1 MiB, depth 8

| Figure | Replicas, runs 1 / 2 / 3 | Stripes, runs 1 / 2 / 3 | Ratio of medians |
|---|---|---|---|
| Device operations | 0.03 / 0.03 / 0.03 | 0.04 / 0.04 / 0.04 |  |
| Device bytes read | 0 / 0 / 0 | 80 / 80 / 80 |  |
| Device bytes written | 12,378 / 12,378 / 12,377 | 6,000 / 6,006 / 6,002 | 0.48 |
| Storage bytes received | 12,319 / 12,319 / 12,319 | 5,838 / 5,837 / 5,834 | 0.47 |
| Storage CPU, µs | 22.2 / 21.4 / 21.8 | 14.6 / 14.7 / 14.6 | 0.67 |
| Host CPU, µs | 16.5 / 16.1 / 16.4 | 24.3 / 25.3 / 24.4 | 1.49 |
| MB/s | 762 / 793 / 773 | 526 / 500 / 512 | 0.66 |

### Random writes of 4 KiB, depth 32

| Figure | Replicas, runs 1 / 2 / 3 | Stripes, runs 1 / 2 / 3 | Ratio of medians |
|---|---|---|---|
| Device operations | 3.01 / 3.01 / 3.01 | 0.09 / 0.09 / 0.09 | 0.03 |
| Device bytes read | 0 / 0 / 0 | 6,338 / 6,314 / 6,420 |  |
| Device bytes written | 16,577 / 16,579 / 16,577 | 13,891 / 13,918 / 14,113 | 0.84 |
| Storage bytes received | 12,308 / 12,308 / 12,307 | 9,695 / 9,677 / 9,725 | 0.79 |
| Storage CPU, µs | 46.2 / 46.3 / 46.0 | 24.6 / 25.4 / 25.2 | 0.55 |
| Host CPU, µs | 29.8 / 31.8 / 29.9 | 44.0 / 45.5 / 44.1 | 1.47 |
| MB/s | 256 / 238 / 256 | 229 / 223 / 222 | 0.87 |

### Cold random reads of 4 KiB, depth 32

| Figure | Replicas, runs 1 / 2 / 3 | Stripes, runs 1 / 2 / 3 | Ratio of medians |
|---|---|---|---|
| Device operations | 1.00 / 1.00 / 1.00 | 1.07 / 1.06 / 1.07 | 1.07 |
| Device bytes read | 4,096 / 4,096 / 4,096 | 4,384 / 4,368 / 4,379 | 1.07 |
| Device bytes written | 0 / 0 / 0 | 368 / 0 / 725 |  |
| Storage bytes received | 97 / 98 / 94 | 148 / 138 / 147 | 1.52 |
| Storage CPU, µs | 78.3 / 78.5 / 80.2 | 64.7 / 64.6 / 65.3 | 0.82 |
| Host CPU, µs | 43.9 / 43.6 / 42.5 | 56.0 / 54.8 / 53.8 | 1.26 |
| MB/s | 92 / 92 / 90 | 80 / 81 / 80 | 0.87 |

### Sequential reads of 1 MiB after the random writes, depth 8

| Figure | Replicas, runs 1 / 2 / 3 | Stripes, runs 1 / 2 / 3 | Ratio of medians |
|---|---|---|---|
| Device operations | 0.01 / 0.01 / 0.01 | 0.40 / 0.39 / 0.43 |  |
| Device bytes read | 4,096 / 4,096 / 4,096 | 4,456 / 4,299 / 4,594 | 1.09 |
| Device bytes written | 0 / 0 / 0 | 2 / 2 / 0.4 |  |
| Storage bytes received | 0.5 / 0.5 / 0.5 | 48 / 48 / 51 |  |
| Storage CPU, µs | 4.1 / 4.3 / 4.2 | 9.5 / 9.8 / 9.2 | 2.26 |
| Host CPU, µs | 6.0 / 5.1 / 6.2 | 10.4 / 10.7 / 10.4 | 1.73 |
| MB/s | 1,067 / 1,241 / 1,016 | 549 / 533 / 525 | 0.50 |
