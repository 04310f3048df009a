# Destage in commits, anchors and admission on the stripe backend

**Problem.** The chunk backend takes any batch of blocks in any order. A stripe root must describe the volume
exactly as of one sequence (B3), an old root must be detectable from outside the storage nodes (B5), and a
full cluster must stop admission instead of destage (B8). The host's destager, trimmer and recovery assumed
none of this.

## How a commit reaches the backend

| Option | Result |
|---|---|
| One `write()` for a whole span | A span is up to 1 GiB, so it would be read into memory at once. Rejected by arithmetic |
| Staged writes that reads see only after the commit | Wrong. The read cache is write-through and reads ahead, so a fill between a block's `write()` and the commit would cache the old contents for good. Found by reading `CachedVolume::write` |
| Staged writes that reads see at once, and a separate `commit_writes()` | Chosen. Staged blocks are committed log records, so any read of them is right, and the cache, the hole cache and the gate stay unchanged |

`CommitDestager` maps the span's blocks to their last record within the span, and writes them in address order.
The dirty index cannot supply that, because it knows only each block's latest record.

- **The seam.** `CommittingVolume` extends `BackendVolume` without a default for any safety method. The
  commit's sequence is an argument of `begin_commit()`, not a field of `VolumeRate`.
- **Smooth admission.** A commit frees its log space only at its end, a quarter of the budget at a time.
  Crediting stripes as they are written would let the log exceed the budget by that quarter: with
  `dirty_fraction = 0.35`, own and mirrored data would need 87.5% of a device whose log ends at 75%. So admission
  sees four fifths of the budget, and the credit is at most the remaining fifth.
- **An unreadable record.** The old destager skips a record that a later one overwrites. An exact span cannot, so a
  record that is corrupt on both copies would stop destage for good, even after its overwrite. After
  `kCorruption` the span therefore grows to the whole backlog. My first version did so after every error,
  which made one lost read an unbounded commit. Limiting that showed a second trap: a repeated span must never
  shrink with the budget, because blocks from beyond its new end are already staged.
- **Dropped tails (I7)** need no rewrite. The adopted root has either all of a commit or none.

## Anchors

The version of a completed commit is a valid anchor under any lease, since every later root descends from it. So
the volume's metadata object keeps one maximum, every lease update carries it, and the manager merges it
without a holder check. That replaced a planned case for each of trim, seal, handover and release.

- The root is compared with the anchor before the write-back. Afterwards an old root would have the newest epoch.
- An epoch gets one writer id, but recovery repeats under one epoch. `RootAcquisition` therefore outlives the
  attempts.
- A handover used to open the backend under the epoch that it expected to get. With a fence, a failed move would
  then lock the source out of that epoch, so the root is acquired after the lease. That adds the fence and the
  write-back, two synced round trips, to a migration's pause.
- The root's acknowledged sequence is the holder's committed one, sealed tails included. Dropped records keep their
  sequences, so a good log never ends before it.

## Admission in a full cluster

**Wrong guess:** that it suffices to keep each host's dirty data below its share of the free space. The share limits
what is dirty at one moment, not what passes between two reports, which are up to 1.25 s apart. In the simulator, and
on real processes at about 100 MB/s with drives of 128 MiB, a single writer filled the drives with 6 to 8 MiB still
dirty. That commit then waited for ever, and so did the discards behind it.

| Option | Result |
|---|---|
| A larger margin | It only moves the write rate at which this happens, and fails while the managers are down |
| Subtract the host's own writes from the last share | Stops a host for good during a long outage of the managers, although deletions free space |
| Subtract what the drives' write responses show as used since the report | Chosen (`SpaceEstimate`). It sees other hosts' writes and deletions too, and needs no manager |

A tester then reached the same state with 0.6 MB/s: a node died in a cluster that was 85% full, and repair took the
free pages that admission had promised to 0.6 MiB of dirty data. Letting that data use a reserve would break the
rule that destage never does, so repair now leaves a margin instead. The margin is a bound, not a proof: more
admitted data than it holds, or a restart that forgets how much of its reserve repair has used, can still leave
a commit without space.

The write pacer admits one record into an empty log whatever the budget, so a budget of zero was no stop either.
`admits_only_discards` is.

## Collection after a detach

The manager used to release a detached volume's lease with its last fragment, which left no holder to collect. On
stripes the holder keeps the lease until it has collected. If it dies meanwhile, the garbage stays until its restart or
the next attach, and a drain of that host takes the lease away. Keeping the last fragment instead would let the
mirror take over, but a volume without dirty data would then depend on two hosts.

## Mutations

| Change | Failing test |
|---|---|
| A span takes later records' versions | `RootIsTheVolumeAsOfItsDestagedSequence` |
| No anchor is required | `RootFromBeforeACollectionIsRefused`. The trim point alone catches the other rollback test |
| Roots carry no acknowledged sequence, and the log's end is not compared | The test program crashes |
| Admission never stops; no response lowers the share | `FullStripeClusterTest`, both |
| The reserve for early discards is never renewed | Survived at first, because the test's discards freed space at once. It now begins with 600 that free nothing |
| A span never grows | `OverwriteOfAnUnreadableRecordLetsDestageContinue` |
