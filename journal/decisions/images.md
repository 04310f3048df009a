# Images: a copy at a cut

## Layers or copies

These were compared by reasoning; only the copy was built.

| | Freeze the volume's object as a layer | Copy (chosen) |
|---|---|---|
| Time | Destage through the cut | Proportional to the data: 2 to 3 s for 512 MiB |
| Reads | One more layer for each image, for the source too. A lookup and a written-block map for each | A source is unchanged, and a clone has one image |
| Space | Nothing at first. A frozen layer keeps overwritten and discarded blocks until a merger, a second copier, removes them | The data once more |
| Deleting the image | Frees nothing while the source lives | Frees it all |
| Layout | The volume's: the first 4 MiB are on three nodes | Free to choose |
| The cut | Must outlive the lease: every later holder has to destage older contents to one object and newer ones to the other, from any trim point | Can be abandoned |

An image is written once and read by thousands of clones, so the reads decided it. Frequent snapshots
would decide it the other way.

## The cut

The first design made the cut a log record. But destage writes only a block's latest contents, and
must ([lease-protocol](lease-protocol.md)), so the volume's object is never at the cut. A record would
tell a new holder where the cut was, but not which blocks its predecessor had already saved and
overwritten. That needs a durable bitmap, ordered before each destage write.

Instead nothing about a cut is durable. The holder notes its committed sequence and copies. Three rules
keep the contents at the cut readable until then:

1. A block whose last record before the cut is not destaged is read from the log, and any other from
   the backend.
2. Destage passes a gate, which has the copier read the blocks first.
3. No record after the cut stands in for one before it. Otherwise the earlier record could be trimmed
   without its block ever passing the gate.

A deposed holder may read what its successor wrote, and cannot know. So the manager publishes the
image only after a linearizable read shows the same lease. Otherwise it starts again under a new id,
which also spares the backend a second writer of one object. The price is the lost progress.

Copying until the changes converge, as a memory migration does, needs no gate. It was rejected because
a busy guest would have to be throttled.

### Breaking it

Each row is one change to the source, run on seeds 1 to 500.

| Change | Failing seeds | A directed test that fails |
|---|---|---|
| Rule 1: the log is ignored | 62 | `ImageTest.I18CutIsExactWhileDestageOverwritesTheSourceAndGuestIsNotDelayed` |
| Rule 2: no gate | 14 | The same |
| Rule 3 | 1, and 0 on a later commit | `ImageCutTest.I18RecordAfterTheCutDoesNotStandInForOneBeforeIt` |
| The copy does not wait for a destage write in flight at the cut | 0 | `ImageCutTest.I18ImageOfCloneIncludesTheDestageThatWasInFlightAtTheCut` |
| No final read of the lease | 0 | `ImageTest.I18ManagerDiscardsItsCopyIfTheVolumeWasWrittenMeanwhile` |
| A clone takes zeroed blocks for unwritten ones | 103 | `ImageFaultTest.I18CutIsExactAfterTakeover` |
| Creating a clone does not rewrite the image's record | 76 | `ImageTest.ExactlyOneOfConcurrentCloningAndDeletionSucceeds` |

The two `ImageCutTest` cases were written because nothing else caught their rows reliably.

## One read for a host with several shards

| Option | Backend bytes for 30 boots on 4 shards | A 4 KiB hit, p50 |
|---|---|---|
| Each shard caches the image for its own clones | 2.9 (at once) to 3.9 (staggered) times one boot, and as many copies | 44 µs, beside 38 for a plain volume |
| All clones of an image on one shard | Not built: it leaves the other cores idle | |
| Each shard caches every fourth 64 KiB for all (chosen) | 0.96 to 1.00 times | 82 to 95 µs, beside 22 to 41 |

The first row is the fallback for a shard that does not answer, forced on for one run. The shards talk over the
ordinary RPC, with TLS, so the simulator runs the same code. A queue between the threads would be
faster, but a guest's page cache means that it reads most image blocks once.

The stripes are small so that a clone's rate can simply be divided by the number of shards. With 1 MiB
stripes a sequential reader would use one shard's part of its rate at a time.

**Wrong guess:** that the hole cache would do for an image's holes. It answers only reads that lie
wholly in a hole. Every clone fetched the others again, along with short runs of cached data between
them, and 30 simulated clones of a 4 MiB image with scattered holes requested 1.27 times its size. An
image never changes, so each partition now keeps the holes that any read has returned.

## A popular image

All hosts boot through the same blocks at the same time. In a volume's layout each 4 MiB is on three
nodes, and every host prefers the same one. Images are therefore striped, and each host salts its
choice of replica; [images.md](../measurements/first-stripe-runs.md#images) has the two together. Separately, by
counting, the salt gives at most 3 times the nodes and the stripes at most 64.

Striping over the whole image would spread further, but a chunk takes a whole slot, so a thin image
would become thick. The width is chosen for each 256 MiB from its allocation instead.

Serving from peer hosts was not built. After sharing within a host, 100 hosts that boot 30 clones each
read 100 boots from the backend, and peers would need discovery, their own rate control and access
rules.

## Freeing space

A failed copy first stayed behind as an incomplete image. In the test with full storage nodes it was
what kept them full, and the source's own destage then waited. It is now deleted with the error.

Discards run beside the commit loop, not in it, because the deletion of a volume frees 1,024 chunks
in one round and a round that takes a second gets its node suspended. A write first withdraws its range
from the queue, or waits for the one discard in flight.
