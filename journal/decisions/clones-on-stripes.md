# Images, clones and salvage on stripes

## Problem

On chunks an image was a copy: 2.1 to 2.4 s for 512 MiB, 11 s for an empty 8 TiB volume, and a new start after every lease change. A clone with 1%
overwritten took its image's whole space. [The design](../../docs/design/snapshots.md) makes all three a referenced snapshot.

| `bench/image_boot.py`, one run on three busy cores | Chunks | Stripes |
|---|---|---|
| Image of 512 MiB, destage included | 2.1 to 2.4 s | 0.55 s |
| Clone with 1% overwritten | 100% | 1.01% with replicas, 1.02% with 3+3, 1.04% with 8+3 |
| Backend bytes of 30 boots over one | 0.96 to 1.00 | 0.98 to 0.99 |
| Busiest of 18 nodes for a hot 1, 4 and 32 MiB | 12 to 19%, 11%, 11% | **Worse:** 39%, 28%, 11% |

The copy permuted 64 KiB pieces over many chunks. A snapshot stays where its volume wrote it.

## Choices

Only the chosen options were built.

| Question | Options | Reason |
|---|---|---|
| How long may a host read an ancestor? | For good, as for an image; under the ancestor's lease epoch; **under the leases of its dependents** | An ancestor can be a live volume, so the first exposes its future writes. With the second, a move of the parent followed by an outage of the managers stops every clone |
| How does a reader learn of a flatten? | Reload the whole chain on any error; **each level reloads after a failure below it** | A parent is only ever removed, so both give the same answer, and levels can then be shared between chains |
| Who clears a root's incomplete flag? | A root lease for each clone; **the first holder** | The record's flag already prevents an attach, and 3,000 clones would need 3,000 leases |
| The id of an image's snapshot | A new field; **the image's id** | No format change, and no record can name a snapshot without owning it |
| How does a salvage give zeroes for lost blocks? | Ignore errors of the parent at run time; **read everything once and store zeroes** | The first cannot list the ranges, and would hide later losses too |

## What went wrong

- Splitting `AccessTable::add_capability` dropped the signature check for holders. An existing test found it; the change had been compiled but not tested.
- A reader capability presented as a holder's raised the parent's version to an etcd revision, which would fence its real holder.
- A clone got 0.50 of a plain volume's rate with two back threads: the other thread's one pacer had the rate of one partition instead of four.
- `complete_clone` replaced the record to which its caller held a reference.
- Images made back to back raised a saturating guest's worst write from 20 to 49 ms to 60 to 104 ms, at a 20 ms round trip. The cause is not a wait for
  the image: with eight times the cache and the drives, every seed stays below 60 ms. Each image adds three commits, which presumably slows destage while the
  dirty budget is full.

## Mutations

Each was applied to the source, and the named test failed.

| Mutation | Test |
|---|---|
| No reload during a stalled read | `B7CloneWithAnOldRootReadsAfterCollectionWhileAStorageNodeIsDown` |
| A flattened holder keeps using its parent | `B10ReadersWithTheRootFromBeforeAFlattenOutliveTheFormerParent` |
| A replaced incomplete image is not released | `B10InterruptedImageCreationLeaksNothing` |
| A reader capability outlasts its dependents | `I23HostReadsAParentOnlyWhileItHasACloneAndNeverWritesIt` |
