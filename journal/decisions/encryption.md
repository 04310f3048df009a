# Encryption at rest

Plaintext stayed on both cache devices and on the drives, also after a deletion. The budget was 5% of four cores at 630 MB/s, which
is 1.3 µs for each block.

## The library

Thread CPU time in ns for one 4 KiB block, with a new tweak for each, over 256 KiB of input. Each cell has three runs of 300,000 blocks on an
AMD EPYC virtual machine. The program was a loop around each library's calls, and is not in the repository.

| | On reserved CPUs | Beside builds |
|---|---|---|
| OpenSSL 3.0 (EVP) | 1,462, 1,454, 1,463 | 1,122, 1,182, 1,056 |
| libgcrypt 1.10, into another buffer | 799, 795, 787 | 746, 723, 727 |
| libgcrypt, in place | 772, 775, 772 | 718, 723, 731 |
| `memcpy`, then libgcrypt in place | 880, 898, 893 | 813, 798, 812 |
| libgcrypt, decryption | 787, 794, 787 | 719, 718, 712 |

The reserved CPUs were slower, which is unexplained; the machine's other half was busy. intel-ipsec-mb 1.3, the first guess because TLS
uses it, has no XTS. Debian 12 has no isa-l_crypto. libgcrypt won, and a test compares its output with OpenSSL's.

Fusing the cipher with the copy out of guest memory would save about 0.1 µs of 0.9. It was not built: the frontends copy before the lease
and the key are known, and partial blocks must be merged first. Instead the cipher works in place on that copy, so a write of one record
allocates nothing more, and each checksum follows its block's encryption directly.

## A key id for each block

If the key were a function of the layer, nothing would carry an id. But flattening would have to encrypt again, so root leases would need
keys, and online encryption needs a state for each block anyway. With ids, a stripe has one key. Closing the stripe at every change of key
would make one for each block of an interleaved chain, so a batch keeps an open stripe for each key, and collection merges only undersized
stripes that share one.

The read cache's 9-byte entry has no free bit. These options were reasoned about, not measured:

| Option | Cost |
|---|---|
| Another byte | 11% of an index that is already too large |
| Encrypt misses again with the volume's own key | Keys on every shard for the image cache, and an invalidation when a volume gets its key |
| Store checksum XOR id, and accept any id of the tenant | Up to 48 times as many undetected corruptions |
| The same for the first two ids, and bitmaps for others (chosen) | At most two accepted values, as for plaintext. Blocks of a third key are misses after a restart |

## Where keys are

etcd was the convenient place, but a restore can lose a record's latest change, and with it a key. So the root is authoritative.

The first design read the ancestors' keys from their roots at each attach. That made an attach depend on up to 17 root groups, flattening
copy keys in a race with rotation, and a running clone need a manager when its parent was encrypted. Copying at the clone's creation, and refusing
to encrypt a volume with references, removed all three. Two races remained, and each has a test: a parent that is encrypted between
the clone's root and its reference, and a former ancestor that is encrypted under a reader with an old root.

Vault's transit engine would keep the master key out of the managers, but every host restart and every attach of a boot storm would then
need Vault. A cached KV secret keeps the guarantee that a restart needs only a manager and etcd, unless the managers restart during the outage too.
Hosts do not save keys across a planned restart, because they would be plaintext on the cache device.
