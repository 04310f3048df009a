# Keeping the read cache across a planned stop

## Problem

The cached blocks survive on the device, but their index is in memory. While the host is down its
mirror destages, the volume may be written elsewhere and return, and the disk may be replaced by an
older image of itself. A kept block must be known to be current (I20).

## What proves that a block is current

These were compared by reasoning; only the last was built.

| Rule | Why not |
|---|---|
| The lease epoch is the next one | A restart of more than 1.5 s lets the mirror take the lease, so most real restarts would be cold |
| The attachment generation is unchanged | An old disk has the same generation, although this host wrote later |
| The recovered trim point has not passed the saved sequence | Writes in flight at the stop move it. Extending the stamp over them is wrong, because another owner can reuse their sequences for other blocks |
| Ask the storage nodes for each chunk's version | A request for each cached chunk at every start, and one write drops 4 MiB |
| No fragment was opened since (chosen) | It costs one field in the volume's record |

Only an attached host opens a fragment, and every write needs one. So while `last_fragment_epoch` is
unchanged, the process that stopped ordered every record that can still reach the backend. It drops
the blocks of those records, including the uncommitted ones in its queue, which a mirror may seal and
destage. A takeover opens no fragment and changes nothing else.

## Where the index goes

Writing it continuously would add device writes to every fill. At the stop it replaces the lowest
slots of the cache: 10 bytes for 4,096, or 0.25%. These are the highest ways, which a cache that is
not full has not used.

The root is in the last slot, which otherwise holds guest data. It therefore carries the log's secret
format id, and is erased with a sync before any slot changes. The blocks' CRC32C is no substitute for
either, since a guest can choose data with any checksum; the unit tests give all blocks the same one.

## Breaking it

Each row is one change to the source, run on seeds 1 to 500.

| Change | Failing seeds | Directed test in `PlannedRestartTest` |
|---|---|---|
| The stamp's version is ignored | 17 | `I20CacheIsDroppedIfAnotherHostWroteTheVolume`, `I20CacheOfAnOldDiskIsDropped` |
| Dirty blocks are kept | 17 | `I20BlockThatTheMirrorDestagesIsDroppedAndOthersStay` |
| Blocks of uncommitted records are kept | 5 | `I20BlockOfAnUncommittedWriteIsDropped` |

The time to save and load the 3.7 GB index of a full 2 TB device was not measured.
