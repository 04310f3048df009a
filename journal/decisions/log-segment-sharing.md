# Shared against per-volume log segments

## Problem

Volumes that share a segment share its synced writes, but a volume that stops trimming pins segments
that are otherwise dead, and the log must then relocate its records. Per-volume segments would avoid
that. They are in commit e57f3b3, behind `kUsesPerVolumeSegments`: each volume has its own commit stream
with two commits in flight.

## Measurements

The full-host profile, switching between the designs within one run as in
[commit-pipeline.md](commit-pipeline.md), on a machine with a load average of 45 to 70. The hosts did not
poll. Latencies are 4 KiB writes in µs, as p50 / p99.

| Run | Figure | Shared (kept) | Per volume |
|---|---|---|---|
| Disk, rate 0.25, 16 intervals each, floor 439 / 3,843 | Latency | 2,559 / 10,695 | 2,716 / 15,888 |
| | Synced writes a second | 4,658 | 6,152 |
| | Mean time of a small commit, µs | 1,223 | 1,696 |
| Disk overloaded, rate 1, 6 intervals each | Guest writes a second | 30,193 | 24,486 |
| | Synced writes a second | 782 | 2,053 |
| The same, another run | Guest writes a second | 25,778 | 19,183 |
| | Synced writes a second | 629 | 1,321 |
| Disk, depth 1 | Latency | 767 / 6,870 | 772 / 6,093 |
| tmpfs, rate 0.4, both hosts loaded, 4 intervals each | Synced writes a second | 13,839 | 21,898 |
| | Log bytes for each guest byte and copy | 1.23 | 1.37 |
| | Cores of a host | 2.79 | 2.75 |
| | Latency, dominated by noise | 1,216 / 13,883 | 520 / 12,633 |

The last row is not a gain: three other variants with shared segments had a p50 of 518 to 688 in that run.

Relocation, which per-volume segments exist to avoid, was zero in every run that kept up with its load,
and below 1 MiB/s (0.5% of the log's writes) on the overloaded disk.

The guess was that per-volume segments would be much slower at any load. They are not at a low rate,
where a shared batch holds only two records anyway. The gap opens when the disk is busy, which is when
group commit matters.

## Choice

Shared segments. Per-volume segments also keep one partly filled segment open for each volume: 300 own
and 300 mirrored volumes would hold 9.4 GiB with 16 MiB segments. With the switch on, the log's tests
that assume shared batches or a space layout fail.

The different layout led the replay fuzzer to a defect of both designs: a checkpoint whose generation
counter was about to overflow was accepted, and the next checkpoint was unreadable. It is now refused.
