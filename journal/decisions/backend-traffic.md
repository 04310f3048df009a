# The back thread's traffic with the storage nodes

## Problem

A full host's back thread was saturated at 60,000 paid IOPS, and two thirds of its time went into moving data to and from the storage nodes.
The plan was to replace the Protobuf calls by vectored binary ones. The first profile refuted that.

It is of 98acf307 in `full-host-large --scale 0.25`, on a busy 32-core virtual machine (Zen 5), where the host served 41,000 of 60,000. The counts are from `ss`, summed over 11 storage nodes.

| Connection | Sent packets a second | MB/s sent | MB/s received |
|---|---|---|---|
| Units: 1,360 a second | 5,600 | 348 | 0.1 |
| Small reads, leaves, confirmations, deletions and roots: about 12,000 calls | 5,400 | 1.1 | 25 |
| Large reads and small stripes | 240 | 0.7 | 14 |
| Collection and checkpoints | 780 | 0.1 | 87 |

| Work | Percent of the thread |
|---|---|
| Sends. **11 of these wake the receiver**, 14 are both ends of loopback TCP, 2 allocate pages and 2 copy | 30 |
| Reads, from the map's lookup to the verified page | 13 |
| Encryption, of which 2 copy scattered pages into a record | 10 |
| Receives and decryption | 9 |
| Overlays, commits and checkpoints | 9 |
| Verifying and encoding stripes | 7 |
| jemalloc | 3 |
| Starting and completing unit writes | 3 |
| Frames and calls | 2 |
| Protobuf: no function reaches 0.2 | About 1 |

So the format of a call does not matter. Bytes, cache misses and system calls do.

## The limit

These are µs for 4 KiB from microbenchmarks on that machine in a quiet minute. Cold data is in random order within 512 MiB of huge pages.

| Step | In the cache | Cold, as before | Cold, now |
|---|---|---|---|
| AES-GCM of scattered pages | 0.19 | 0.46, and 0.94 beside a build | 0.31; 0.47 |
| Decryption into a new buffer, and the checksum | 0.20 | 0.34 | 0.27 |
| Checksum, 8+3 and the parity's checksums | 0.16 | 0.42 | 0.36 |
| A send to a sleeping receiver, in slices of 63; 252; 504 KiB | | 1.1; 0.68; 0.60 | 0.73; 0.69; 0.61 |
| That receiver | | 0.82; 0.61; 0.48 | 0.57; 0.47; 0.45 |

A destaged block therefore takes at least 0.36 + 1.375 × (0.31 + 0.6) = 1.6 µs, and the kernel has half of that.

## Changes

| Change | Its own gain |
|---|---|
| The cipher runs in chunks of 1.5 KiB, each of which prefetches 4 KiB ahead, and reads scattered pages in place | The first two rows above. In a profile of sequential writes, 21.4% fell to 15.8% |
| The parity comes before the checksums, and loads a row's eight pages in parallel | The third row; 12.8% to 9.0% in that profile |
| A connection for bulk data sets `SO_RCVLOWAT` while it awaits more than 256 KiB | The last two rows: 2 wake-ups for a unit instead of 8, if its sender has small slices or a real link |
| A slice takes a remainder of up to a quarter of its size | A full unit has 516 KiB, and takes 2 sends instead of 3 |
| A drive sends only the requested pages of a merged device read | Collection receives, decrypts and retains no dead page. The request lists exact runs and a gap, so an older server returns the same bytes |
| A run that spans units is received into one buffer | Its copy was 8.8% of sequential reads |
| Only the root that adds a stripe confirms it | 1.4 to 2 confirmations for a stripe become 1. A commit that stages 2,500 stripes for 240 s would have made 2.4 million calls, at one root a second, instead of 20,000 |
| A read finds its connection through the drive's history, and a single run takes one coroutine less | Not measured alone; an estimated 4% of a cold read |

**Confirmations.** A root is sent only after drives have stated that they store each stripe that it adds (B5). That condition is unchanged, and so is the model of the roots,
which has no staged stripes. The confirmations that were removed only found a lost stripe earlier. `OnlyTheRootThatAddsAStripeConfirmsIt` fails if a caller of `publish_root` omits a stripe.

## Tried and not kept

| Idea | Result |
|---|---|
| Prefetch a whole page or record before the cipher runs | 0.56 µs against 0.46 with the copy. A burst of prefetches stalls until most have completed, so it overlaps nothing |
| Decrypt into a cached buffer and copy with `rep movsb` | 0.37 against 0.57 beside a build, but 0.41 against 0.34 on the quiet machine |
| Encode in chunks of 512 bytes with prefetches | 0.33 against 0.36, for a third loop |
| `vmsplice` and `splice` instead of `send` | 0.55 against 0.68. The ciphertext would have to stay unchanged, and so leave the cache, until the peer has read it |
| A cache of decoded groups, by version | 2% of a cold read. After a rollback of etcd, one version can have two lists of members |
