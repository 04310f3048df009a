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
| The cipher reads scattered pages in place. With AVX-512 it runs in chunks of 1.5 KiB, each of which prefetches 4 KiB ahead | The first two rows above. In a profile of sequential writes, 21.4% fell to 15.8%. **Nothing on Zen 3** |
| The parity comes before the checksums, and loads a row's eight pages in parallel | The third row; 12.8% to 9.0% in that profile |
| A connection for bulk data sets `SO_RCVLOWAT` while it awaits more than 256 KiB | The last two rows: 2 wake-ups for a unit instead of 8, if its sender has small slices or a real link |
| A slice takes a remainder of up to a quarter of its size | A full unit has 516 KiB, and takes 2 sends instead of 3 |
| A drive sends only the requested pages of a merged device read | Collection receives, decrypts and retains no dead page. The request lists exact runs and a gap, so an older server returns the same bytes |
| A run that spans units is received into one buffer | Its copy was 8.8% of sequential reads |
| Only the root that adds a stripe confirms it | 1.4 to 2 confirmations for a stripe become 1. A commit that stages 2,500 stripes for 240 s would have made 2.4 million calls, at one root a second, instead of 20,000 |
| A read finds its connection through the drive's history, and a single run takes one coroutine less | Not measured alone; an estimated 4% of a cold read |

**Confirmations.** A root is sent only after drives have stated that they store each stripe that it adds (B5). That condition is unchanged, and so is the model of the roots,
which has no staged stripes. The confirmations that were removed only found a lost stripe earlier. `OnlyTheRootThatAddsAStripeConfirmsIt` fails if a caller of `publish_root` omits a stripe.

## On a dedicated machine

It has 32 cores of Zen 3, without AVX-512. Three runs of 98acf307 alternated with three of 81fd9c1a, which has all of the above but **still ran the cipher in chunks there**.
One volume has 3 GiB, a cache of 1 GiB and one back thread, over NBD and loopback. Times are that thread's µs for a block, polling included.

| | 98acf307 | 81fd9c1a |
|---|---|---|
| Sequential writes, MB/s destaged | 705, 729, 718 | 736, 837, 753 |
| Their time; the storage nodes' | 5.58; 9.8 | 5.35; 9.1 |
| Its parts: sends, wake-ups, cipher, encoding | 1.66, 0.43, 1.45, 0.79 | 1.64, 0.36, 1.57, 0.60 |
| Sequential reads, MB/s | 1,449, 1,390, 1,379 | 1,436, 1,492, 1,495 |
| Their time | 2.95 | 2.72 |
| Its parts: cipher, receives, copies, checksums | 1.16, 0.57, 0.52, 0.19 | 1.36, 0.54, 0.10, 0.17 |
| Cold 4 KiB reads a second, at depth 128 | 72,200, 75,600, 68,000 | 71,100, 73,600, 79,200 |
| `full-host-large --scale 0.12` at 36,000: the back thread's busy share | 1.0, 0.93, 0.99 | 1.0, 0.92, 0.93 |
| Its percent in empty polls | 4.8, 3.2, 10.6 | 8.1, 9.0, 7.9 |

**The goal was half of the thread's time. The gain is 5 to 8% for sequential transfers, and within the range for cold reads and the full host.** That run's stripes are a quarter full, and
its collector still asked for short gaps. The wrong guess was that the development machine's profile would hold here: this processor's cipher is limited by its arithmetic, so
the chunks cost 8% of an encryption and 17% of a decryption. They now need AVX-512. That should give about 0.2 µs to each sequential read, and was not measured again.

## Longer turns on a saturated thread

A read call takes 13 µs in a stream of reads. In a full host it seemed to take far more, since stripes evict its code and state from the cache. An experiment gave background work a minimum turn between two
polls, and changed it every 53 ms, so that all variants saw the same load. It is one run on the dedicated machine, of `full-host-large --scale 0.15` with 72,000 offered and 57,000 served.
The figures are means of two hosts and two intervals of 10 s.

| Minimum turn, µs | Time outside the turns, µs for a read call | Sends a second | Thousand pages sent a second | Mean iteration, µs |
|---|---|---|---|---|
| None | 77 | 11,000 | 103 | 93 |
| **250** | 67 | 10,500 | 120 | 720 |
| 500 | 66 | 10,500 | 123 | 1,020 |
| 1,000 | 62 | 10,100 | 126 | 1,770 |
| None, and the cipher prefetches with `prefetchnta` | 73 | 11,100 | 103 | 110 |

A turn of 250 µs frees about 7% of the thread, and adds about 0.6 ms to each of a miss's two or three passes through it. So `SaturationDetector` applies it only after 100 ms in which the thread was
95% busy and requests took a quarter. The host is then falling behind anyway. A lone sequential writer does not trigger it. The detector itself was not measured.

## Fewer sends on a saturated thread

With long spans and map runs, sends still took 29 to 32% of the thread. A trace of 2 s had 6,000 sends of small calls, 1,300 of collection's requests and 2,300 of units. An iteration sent
after the responses, again after the new requests, and after each background slice. Now a saturated thread starts newly scheduled tasks at one point of an iteration, at most every 400 µs.
It also starts them as soon as it has no other work, so it never idles over an unsent message.

An experiment changed the interval every 53 ms, on the busy development machine. The full host is one run of `full-host-large --scale 0.15`, in the 15 periods of 4 s in which a back thread was 94% busy.
Its work counts a read call as 8 encoded pages, with the standard error over the periods. The cold reads, at depth 128, did not saturate the thread there, so the experiment forced the deferral.

| Interval, µs | Full host: sends for a second of CPU time | Its work for that time | Cold reads: sends for a read | µs of CPU time for a read |
|---|---|---|---|---|
| No deferral | 11,960 | 1 | 0.54 | 16.5 |
| 0: once in each iteration | 11,250 | 1.04 ± 0.02 | 0.50 | 16.1 |
| **400** | 10,940 | 1.04 ± 0.02 | 0.43 | 15.5 |
| 1,200 | 10,150 | 1.05 ± 0.02 | 0.41 | 15.2 |

A later run of cold reads, at depths 128 and 512 and with more CPUs for the storage nodes, did saturate the thread in five periods. The detector then enabled the deferral.

| Interval, µs | Sends for a read | Reads for a second of CPU time |
|---|---|---|
| No deferral | 0.34 | 50,800 |
| 0 | 0.34 | 51,900 |
| **400** | 0.31 | 54,600 |
| 1,200 | 0.21 | 62,500 |

The wrong guess was that the several sends of an iteration matter for cold reads: a batch of 32 already shared 11 sends. Only an interval above the batch's duration gains much.
**1,200 µs is therefore 14% better for one deep reader, and was rejected.** It gains nothing measurable in the full host, and would add up to 1.2 ms to both passes of every neighbour's miss,
whose [p99 beside a scan](read-misses.md) is 2 ms. The neighbours' latency with 400 µs was not measured, nor was any of this on the dedicated machine. The gain needs several calls for one server
within an interval, so it disappears with hundreds of storage nodes. Sequential transfers took the same time with a forced deferral.

The rest of that full host's profile is flat, so these were left unchanged. The figures are percent of the thread.

| Candidate | Share | Finding |
|---|---|---|
| Allocation | 3.5 | The largest source has 0.5: receive buffers above 16 KiB, which have no pool. Freeing a stripe's pages has 0.4 |
| Checksums | 1.7 | The only repeated one, 0.8, verifies a stripe's pages beside the encoder, and must stay |
| Copies | 1.5 | Half moves a response's page out of its TLS record into an aligned buffer |
| Timers | 0.8 | A unit write has two, of which one never expires |
| Acknowledgements that `recv` sends | 1.3 | |
| Deletions, confirmations and roots | | Deletions already take one call for each drive and 1,024 stripes. The others share the sends of reads |
| The stripes' fill | | It was 0.22 to 0.32 at this scale, and a stripe takes 11 calls at any size |

## What stands in the way

These are the medians of the full host above, in percent of the back thread.

| Work | Share | What would reduce it |
|---|---|---|
| Sends and receives | 24 | Fewer bytes and misses. Most sends are of small calls, and a miss usually needs a leaf first |
| AES-GCM | 19 | A library with 256-bit VAES saves 40% of it on this processor ([tls-cipher](tls-cipher.md)) |
| Waking the storage nodes | 10 | Nothing: only loopback charges it to the sender, and a local cluster's storage nodes never poll |
| The loop and empty polls | 17 | |
| Map, commits and lookups | 10 | |
| Pieces, unit writes and calls | 8 | Perhaps a third of it, by merging coroutines |
| Encoding | 5 | |
| Allocation and copies | 4 | |

On this processor one thread cannot reach the targets for one volume. The cipher, the kernel and the encoder alone take 4 µs for a written block, which is 1.0 GB/s, and 2.1 µs for a read one, which is 1.9 GB/s.
Half of a cold read is in the kernel, and the other half alone takes the 6.7 µs that 150,000 a second allow. [More back threads](back-threads.md) reach those rates with several volumes.

By these shares, parity on the storage nodes would save about 10% of the thread, and collection there 15%. Neither was built, nor were stripes that another back thread sends.

## Tried and not kept

| Idea | Result |
|---|---|
| Prefetch a whole page or record before the cipher runs | 0.56 µs against 0.46 with the copy. A burst of prefetches stalls until most have completed, so it overlaps nothing |
| Decrypt into a cached buffer and copy with `rep movsb` | 0.37 against 0.57 beside a build, but 0.41 against 0.34 on the quiet machine |
| Encode in chunks of 512 bytes with prefetches | 0.33 against 0.36, for a third loop |
| `vmsplice` and `splice` instead of `send` | 0.55 against 0.68. The ciphertext would have to stay unchanged, and so leave the cache, until the peer has read it |
| A cache of decoded groups, by version | 2% of a cold read. After a rollback of etcd, one version can have two lists of members |
| Vectored binary calls | Not built. Protobuf takes about 1%, and the calls to a server within one poll already share a send |
| Batches of more than 32 reads under a backlog | Not built. With 11 servers, 128 would save an estimated third of a cold read. With 300 it saves nothing, and an iteration would take over 1 ms of every neighbour's miss |
