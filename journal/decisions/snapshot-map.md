# Snapshots, reverts and flattening in the map

A snapshot was a full copy. The targets: creation and revert copy nothing, 1,000 snapshots slow reads and writes by at most
10% and take space only for changes, and a diff's cost grows with the changes. Figures come from `src/backend/volume/tests` on the
fake store, on a machine with a load of 27 on 32 cores. Options marked *not built* were rejected by reasoning alone.

## Generations instead of log sequences

The design keyed entries by log sequence. Only the order relative to snapshots and reverts matters, so the map counts those
instead. A generation fits in the padding of an entry, takes one or two bytes in a leaf, and is known when a block is staged,
before the map is loaded. A snapshot or a revert needs no sequence of its own.

The design also gave each snapshot its own hidden ranges. A workload that alternates snapshots and reverts 1,000 times would
store up to 500,000 (calculated). The catalog has one range for each revert instead, and drops those that no state passes
through. The catalog is in the checkpoint and not in the root, which every commit writes three times.

Reverts make the generations a tree. Testing each entry against each state would cost 1,000 steps. With the states
numbered depth-first, those that see a generation are an interval, and an entry is needed if the block's higher entries
do not cover its interval.

## The order within a leaf

The first version (68b1fc9) sorted a leaf by generation, which keeps the runs of blocks that were rewritten together.
The guess that its CPU cost would not matter was wrong: a checkpoint sorted each leaf by block to merge it, and back, several
times, to find what fits. Block order needs neither sort, and a read stops decoding at its block. Its price is about 10 bytes
instead of 4 for each entry of a sequentially rewritten range (calculated).

Each of 1,000 commits changes a thousandth of the volume ("history"), with or without a snapshot. Then the volume is
overwritten three times, of which the last counts, and read. Nine requests in ten go to a tenth of the blocks. CPU times
include the fake store and the simulator, but no log, network or erasure code.

| CPU microseconds for a block, with / without snapshots | History | Write | Read |
|---|---|---|---|
| 256 MiB, generation order | 28.4 / 9.0, 34.0 / 11.1 | 23.4 / 5.7, 20.6 / 6.2 | 11.8 / 8.9, 14.6 / 9.5 |
| 256 MiB, block order | 19.2 / 8.8 | 13.6 / 6.0 | 14.5 / 9.1 |
| The same, and a read stops early (chosen) | 22.3 / 9.2 | 14.4 / 6.4 | 10.1 / 7.1 |
| 2 GiB, run 1 | 16.5 / 9.7 | 18.4 / 15.1 | 11.7 / 9.4 |
| 2 GiB, run 2 | 14.9 / 11.6 | 18.2 / 15.3 | 9.8 / 9.0 |
| 2 GiB, run 3 | 15.2 / 9.6 | 14.8 / 14.2 | 9.7 / 8.7 |

| Device operations and bytes, with / without | History | Write | Read |
|---|---|---|---|
| 256 MiB | 0.42 / 0.45, 16.9 / 16.3 KB | 0.15 / 0.20, 7.1 / 10.5 KB | 1.00 / 1.00 |
| 2 GiB | 0.08 / 0.12, 6.7 / 7.2 KB | 0.13 / 0.18, 7.3 / 10.5 KB | 1.00 / 1.00 |

The device costs meet the target. Writes are cheaper only because the garbage allowance grows with the snapshots' data.
**The map's CPU time misses it:** a checkpoint rewrites the snapshots' entries in each leaf that it changes. All leaves were
cached here. With twice the entries, a cache of the same size covers at most half as much, and that was not measured.
Volumes without snapshots pay for the general merge too: the uniform cost test took 7.7 s instead of 6.2 in one pair of runs,
before a shortcut for blocks with one entry.

| Other layouts, not built | Why not |
|---|---|
| A tree for each generation | A read may search 1,000 trees |
| A tree of the newest entries and one of the older ones | It would remove both costs above, and is the next step if they matter. Deletions, reverts and unreadable leaves would have to join two trees |

## Finding the leaves of a diff or a deletion

A leaf's reference has its highest generation and a 32-bit mask of its generations, which makes it 32 bytes in memory instead
of 24. The highest generation alone would make a diff of two old snapshots read every leaf that has changed since. A diff of
one range reads at most two leaves, at 64 MiB and at 1 GiB, even after later writes to every leaf. Generations 30 apart share a bit,
so the worst case remains all leaves that changed after the older snapshot. Opening a reader loads all index pages and the
live list, which do grow with the size.

A checkpoint finds what a deletion or revert has freed by comparing its catalog with the previous one. So there is no
queue of pending deletions to store or to lose.

## Flattening and references commit by themselves

Staging flattened blocks with the guest's would publish half a span (B3), or make a clone wait for a throttled one. They
are committed like relocations. Only blocks that some state inherits are copied, so the map is the record of progress.

## Mutations

`snapshot_model_test.cc` keeps a full copy of every state, and at the end requires that exactly their distinct blocks are stored.
Its first seed found a real bug: a checkpoint rebuilt a new stripe's bitmap from the overlay, which revived the pages that the
merge had just dropped. Each rule was then broken on purpose.

| Mutation | Model test | `snapshot_test.cc` |
|---|---|---|
| Writes after a snapshot keep its generation | Fails | Fails |
| Reads ignore hidden ranges | Fails | Fails |
| A checkpoint ignores hidden ranges | Fails | Fails |
| A checkpoint ignores hidden snapshots | Fails | Fails |
| A deletion ignores references | Fails | Fails |
| A checkpoint drops a discard above an older block | Fails | Passes |
| A deletion or revert revisits no leaf | Fails | Fails |
| A write of any generation cancels a relocation | Fails | Fails |
| Collection skips a block that any generation has overwritten | Fails | Passes |
| An overlay's entry hides a leaf's newer one | Fails | Passes |
| Flattening skips a block with any entry | Fails | Fails |
| Flattening replaces flattened blocks | Fails at seed 35 | Fails |
| Replay skips catalog changes | Fails | Fails |
| A reader never reloads | Fails | Fails |
| A hidden range that only a later revert needs is dropped | Fails | Passes |
| A read skips a needed page of a long leaf | Fails | Passes |
| A repeated revert applies twice | Passes | Fails |
| A deletion overtakes a validated revert | Passes | Fails |
| An unreadable leaf is not marked stale | Passes | Fails |
| A diff skips the leaf below an overlay's discard | Passes | Passed too, so a test was added |
