# The drive store of the stripe backend

A drive holds about 14 million immutable units of 4 KiB to 4 MiB. A unit's write should cost one device write, its
index entry at most 64 bytes, and a server of 12 drives should restart in 30 s. Only the chosen layout was built; the
other rows are counts on paper. [The format](../../docs/reference/formats/stripe-drive.md) has the result.

## Layouts

| Allocation | Bytes written for a unit's byte | Failure |
|---|---|---|
| Segments with compaction | 1 / (1 − live share) of the cleaned segments: 5 at 80% live | It multiplies the volumes' own collection |
| Size classes | 1, plus about 6% padding with 8 classes for each doubling | A class's free slots do not serve another without compaction |
| Best fit, contiguous only | 1 | Full while it has free pages |
| **Best fit, split as a last resort** | 1 | More operations on a nearly full drive |

| Checksums of pages | Space for 512 KiB, and for 4 KiB | Index bytes |
|---|---|---|
| A header page | 0.8%, 100%; two pages above 1,000 pages | 0 |
| In the index | 0 | 512 for 512 KiB |
| **One digest of all of them and the identity** | 0 | 4 |

Hosts verify each block themselves, and repair replaces whole units, so nothing needed to know which page is bad. The
cost is that a drive without its log cannot be rebuilt by a scan. It is repaired like a dead one.

| Commit | Operations for a round of N units | Syncs in series |
|---|---|---|
| Sync the data, then two synced copies of an entry | N + 5 | 3 |
| Sync the data, then one synced frame with parity | N + 3 | 2 |
| **Data and frame under one sync; a start verifies the last frame's units** | N + 2 | 1 |

The test counts 3 operations for a lone unit, and at most 22 for 16 concurrent ones. A parity page mirrors a small
frame, and adds 3% to a slice of a checkpoint, where two copies would add 100%.

A separate checkpoint needs its own format, its own pacing and rules for updates during the scan. Writing its slices
into the log needs none of those and no further operation. The log has fixed extents, because a log that allocates
from a fragmented full drive can deadlock deletions. In exchange the number of units has a limit, as inodes do.

The first guess for the index was one B-tree with 32-byte keys: about 70 bytes a unit at the usual fill, before any
index by group. A tree for each writer stores only the counter.

## Measurements

`drive_benchmark FILE 14300000`, on one core of a virtual machine with a load average of 40 to 70, so the times are
CPU times and noisy. Each figure is one run. The units belong to 140,000 writers in 100 groups, and only their metadata is written.

| | One drive | 12 drives, extrapolated |
|---|---|---|
| Index after a start, and after random insertions | 47.8 and 51.6 bytes a unit | 8.2 and 8.9 GB |
| Restart after a checkpoint | 5.4 CPU s | 16 s on 4 shards |
| Restart with a long log of 512 units a frame | 21.5 CPU s | 64 s on 4 shards, 21 s on 12 |

The long log is an extreme: with a few units in each 8 KiB frame, a generation holds under a million updates. With
7 million units the long log first took 31.6 s. Half of the profile was random insertion into the groups' trees; building those
in one pass after the replay, and finding writers by hash, gave 14.3 s. The cost of a writer dominates a drive with few units
for each: 83 bytes a unit at 14 units a writer, and 208 at one. That misses 64 bytes, but only on a drive that is mostly empty.

A serial write of 512 KiB took 427 µs of CPU on tmpfs and 720 to 1,145 µs on a virtual disk, without RPC and TLS:
3 to 9 µs for each 4 KiB.

The allocator replaced 2 million units of mixed sizes at a constant fill:

| Fill | 80% | 90% | 96% | 99.5% |
|---|---|---|---|---|
| Extents for a unit | 1.000 | 1.000 | 1.000 | 1.693 |
| Free extents for a unit | 0.20 | 0.21 | 0.20 | 0.10 |

Destage stops at 96%, so in this mix only the reserves split units.

## A scrub that never ended

The scrub listed each next unit by stripe id. A writer that adds units faster than the scrub reads them, which any
busy volume does, kept the cursor in that volume for good. The scrub now ends each writer at the counter that it had
on arrival. The bug was found by reading, and its test failed before the fix.

## Mutations

| Mutation | Test that failed |
|---|---|
| No sync in a round | The crash model and seven others |
| Torn units are kept | The crash model |
| No search for later frames | `LostFrameFailsTheDrive…` |
| An invalid page is not rewritten | `AnyOneDamagedMetadataPageIsRepaired`, the crash model |
| Updates precede the slice | The crash model |
| A read ignores its unit's removal | `ReadOfUnitThatIsDeletedMeanwhile…` |
| A listing does not wait for older writes; the persisted version is ignored | `ListingWaitsForOlderWrites…` |
| The generation is not in a page's checksum | None: the sequence rejects the same stale frames |

The crash model passed 1,000 seeds of 12 crashes each.
