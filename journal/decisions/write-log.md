# Write log

## Problem

The log is on the path of every write, twice. It must cost one synced device write per batch, restart within
2 s with gigabytes of live records, share its device with the read cache, and never replay anything that it
did not write. The format is in `docs/reference/formats/write-log.md`. Options marked "not built" were rejected by
reasoning, not by measurement.

## Decisions

**Where trim points live.**

| Option | Result |
|---|---|
| A table with its own write per trim (not built) | 60 volumes at 10 to 50 trims a second add 600 to 3,000 synced writes a second, on a disk that does 17,000 |
| Only in batches, repeated in each new segment (not built) | One corrupt page can lose a trim point after some of the records that it freed are gone. The older survivors would then be destaged over newer data |
| In batches, and in a two-copy checkpoint before space is reused (chosen) | A trim costs 40 bytes in a batch. If that page is lost, all the records that it freed are still on the device |

The checkpoint also lists segment generations. That removed segment headers, lets replay skip unused space, and
makes opening a segment free, because five are listed in advance. It costs two background writes per two
segments, and replay scans the empty ones (80 MiB per shard).

**Verifying reads.** Fetching block checksums from the batch header would double the reads of 4 KiB records
during destage. The index keeps a 4-byte digest of each record's checksums instead, so only a partial read of a
record above 16 KiB needs the header. The digest also proves identity, and lets data outlive a corrupt header.

**Index.** A B-tree from sequence to a 16-byte slot takes 28 bytes per record (29.6 MB for 1,057,000 records),
above the goal of 24. An array per run of sequences would take 16, but needs run merging and allocates per gap
(not built).

**Records do not span segments.** Splitting would give small devices 75% of their limit, through code that
production sizes never run. With the 272 KiB segments of a simulated device the guarantee is 47%, so the log
reports it through `get_guaranteed_cost_bytes()`. From 256 MiB on it exceeds 75%.

**Shared segments.** Per-volume segments need one synced write per active volume and batch
([log-segment-sharing.md](log-segment-sharing.md)).
The cost of sharing is relocation. A simulated test with record lifetimes of 0.25 to 2 s shows none.

## Measurements

`build/release/log_benchmark FILE`: the log alone, one thread, 30 volumes, 6 GiB, 16 MiB segments. The 32-core
virtual machine was compiling other code (load average 19 to 78) on the same disk. Treat the disk figures as
upper bounds, and repeat them on an idle machine.

| | tmpfs | ext4 on virtio |
|---|---|---|
| Synced 4 KiB device write, p50 / p99 | 4 / 13 µs | 530 / 6,823 µs |
| 4 KiB append at depth 1, p50 / p99 | 9 / 20 µs | 424 / 5,400 µs |
| 70,000 appends/s, open loop, p50 / p99 | 12 / 2,138 µs | 11,017 / 77,904 µs |
| 4 KiB appends at depth 1,024 | 158,000/s | 60,000/s |
| 256 KiB appends at depth 32 | 1.6 GB/s | 0.43 GB/s |
| Replay of 4 GiB of 4 KiB records | 0.63 s | 0.48 s |

On tmpfs the thread also copies the data; the kernel takes over half of its time. On disk the best run at depth
1,024 reached 211,000 appends/s at 2.9 µs of CPU each, so a burst of 600,000/s needs at least three shards.

Commits in flight in the small stream, on disk, three alternating runs each, in µs:

| In flight | Device p50 in the same run | p50 at 10,000/s | Runs that held 70,000/s |
|---|---|---|---|
| 1 | 217, 174, 2,073 | 5,044, 6,230, 15,308 | 0 of 3 |
| 2 (chosen) | 319, 127, 512 | 2,589, 1,704, 2,860 | 3 of 3 (at least 67,400/s) |
| 4 | 182, 117, 161 | 1,597, 2,648, 515 | 2 of 3 |

One is worse whenever the device stalls. The noise does not separate 2 from 4.
[commit-pipeline.md](commit-pipeline.md) repeats this on a whole cluster.

## Testing

The model test runs 1,000 random steps per seed. `TWINBLK_LOG_FIRST_SEED` and `TWINBLK_LOG_SEED_COUNT` select
the seeds. Seeds 1 to 20,000 pass after the two corrections below.

| Defect injected on purpose | Test that detects it |
|---|---|
| Batches are not synced | `WriteLogModelTest.DetectsUnsyncedBatches` |
| Checkpoints are not synced | `WriteLogModelTest.DetectsUnsyncedCheckpoints` |
| Replay does not sync first | `WriteLogModelTest.DetectsMissingSyncBeforeReplay` |

**Wrong guess.** Replay prefers the older copy of a record, which undoes an interrupted relocation, and this was
assumed always to give back the reserved segment. Two seeds of about 8,700 disproved it: if a source record is
corrupt, its copy must stay, both segments are live, and compaction can never start. Dropping the intact copy
would lose data, and a second reserve only makes the case rarer. Opening now takes the next segment above the
limit when none is available, which is safe because the read cache is still empty.

**Contract error.** One seed failed a discarded append under a limit of one segment, where the guaranteed cost
and the actual cost were both zero. No limit below two segments can take a write, so the contract and the model
now say that a guarantee of zero promises nothing.

libFuzzer (clang 19, ASan and UBSan) ran 29,242 inputs in 253 s on 4 processes, reached 4,873 edges and found
nothing. Each input replays, reads, relocates and restarts a mutated 4 MiB image.

```sh
clang++-19 -std=c++20 -O1 -g1 -DNDEBUG -fsanitize=fuzzer,address,undefined -Isrc \
  $(ls src/base/*.cc src/host/log/*.cc | grep -Ev '_(test|main)\.cc') \
  tests/support/simulator/simulator.cc tests/support/simulator/simulated_device.cc src/host/log/testing/replay_fuzzer_main.cc \
  $(pkg-config --cflags --libs spdlog libisal absl_btree absl_flat_hash_map) -o build/replay_fuzzer
build/replay_fuzzer -max_total_time=240 -max_len=512 -fork=4
```
