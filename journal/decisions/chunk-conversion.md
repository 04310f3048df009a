# Converting released chunks

## Problem

Three releases stored chunks, and the chunk backend is deleted. Their data must open whole, under running VMs, on the same
devices, in a cluster that may be nearly full or degraded. The format has no free area: a chunk takes a whole slot from its
first block on.

## Options

None of the losing options was built. The figures are computed from the formats.

| Question | Option | Cost | Chosen |
|---|---|---|---|
| A device has one region for each shard | One drive over all regions | A new label and an atomic change of several superblocks; one thread instead of up to 1,024; a new registered shard count | |
| | One drive for each region | A log and reserves for each | Yes: the change of one sector freezes a region and makes releases refuse it |
| When chunks are freed | When a volume's copy is complete | All volumes copy at once, so a cluster above 50% deadlocks. With a limit on concurrency, the largest volume must still fit twice | |
| | Behind each volume's anchored progress | One etcd write for each 256 MiB; a reader with an old root gets `kNotFound` and reloads | Yes |
| What records a freed chunk | A drive record for each object | About 50 bytes each, in the 96 KiB that a small drive shares with its roots, and two updates that a crash separates | |
| | Its slot is no longer excluded | The metadata, 1.3% of the device, stays to the end | Yes. The metadata is needed anyway, to tell unwritten blocks from lost ones |
| What is excluded | Only pages with data | The first start reads every block table, 38 GB on a 7.68 TB drive, and the free space is in pieces of 4 KiB | |
| | Whole slots | A cluster that is full of sparse chunks is refused although its data is small | Yes |
| Which replicas a read asks | All three, always | Three times the reads, and every read waits for a paused node | |
| | One for each distinct digest | 17 bytes of etcd for each digest of a group | Yes. After a crash only the groups of unfinished batches differ |
| Where space is checked | Managers admit the freeze once all nodes pass | The hosts have changed their logs' version by then, and the managers start last | |
| | `storage --check`, read-only, beside the running release; `cluster up` for all nodes; each node at its start | An operator can skip the first | Yes |

## What was wrong at first

- Opening a device raised its label from version 1 to 2 before the space check, so 0.1.0 would have refused a device that this
  version had refused too. Storage labels now keep their version until the node is bound to its cluster.
- "One matching replica suffices" is unsafe for a replica that differs from all others: the map's high-water marks lag by up to
  10 s, so a rollback just before the freeze passes them. Such a replica serves alone only once the other nodes are removed.
- A read of a lost group failed from the host's cached freeze record after the device had returned. It now refreshes the record first.
- A restore from a backup that precedes the conversion made volumes look unconverted. A second root in another group would have
  had a checkpoint that excludes the real stripes. After an unproven restore the managers now search every root group first.
- A converted node whose device was replaced came back with one shard instead of one for each region, and could not register.
  Nothing is placed by a storage node's shard count any more, so it may change.
- etcd's trim point is only a lower bound, since the log's copies learn it first. A root created from it was "rolled back"
  by B5. `Root.has_inherited_sequence` lets holders raise it until a commit advances it.
- A refused volume got its root but was not copied, because only a holder with a recovered log ran the copy. It would have kept
  every node's chunk metadata, and blocked every drain.

## Runs with the binary of 1e356d5

Each run wrote random data to an image, its clone, two attached volumes and a detached one, killed every process, and started
this version. Clients wrote and verified on the attached volumes throughout. The machine was overloaded, so there are no timings.

| Storage nodes, two regions each | Slots used | Faults | Result |
|---|---|---|---|
| 3 of 700 MiB | 74% | None | `--check` and `cluster up` refused, and 1e356d5 then served every byte |
| 3 of 700 MiB; the largest volume exceeds the free space | 70% | 22 kills of hosts, storage nodes and managers | Every byte, no I/O error, clean checks |
| 4 of 525 MiB; one was killed before the last destage | 30 to 66% | 15 such kills | The same. The 32 MiB clone stores 7 MB |

Five deliberate defects each failed one unit test: no digest comparison, a lone differing replica that serves, no high-water mark,
markers that survive damaged metadata, and freeing one chunk too many. The restore test first passed without the search for
existing roots while it salvaged one volume, so it now salvages all.
