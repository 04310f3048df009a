# Published designs that were considered

**Problem.** Tenants expect a 200 µs write on storage that a backend of 300 nodes cannot serve
uncached. The question was what to take from systems that have solved parts of this. The facts below
come from an earlier literature survey; the papers were not reopened for this
entry, so treat the details as second-hand.

| Design | What it does | Taken | Left, and why |
|---|---|---|---|
| PernixData FVP | Acknowledges from local and peer flash, destages later | The whole shape: two host copies, remote reads after a move | Falling back to write-through when a peer fails loads the backend exactly when failures do |
| Vertical Paxos, BookKeeper ledgers | An outside master decides each configuration; a ledger is a list of fragments | Fragments in etcd, sealed once; fencing one of two copies stops the writer | Quorums: with two copies, both acknowledge |
| Ceph RBD persistent write log | An ordered local log under an exclusive lock | A log instead of in-place cache lines | One copy, and a lost cache leaves a silently stale image |
| Vitastor | Primary-copy replication with no cache, about 125 µs on NVMe | One thread per shard, etcd off the data path | Every write reaches the backend, through two round trips |
| LSVD | A write log, a separate read cache, large immutable backend objects | Separate log and read cache; large destage batches | Garbage collection on the backend. The host log already is a write-ahead log, so storage nodes write in place |
| Ordered and journaled write-back (Koller et al.) | Keeps the backend crash-consistent | Nothing | A volume that lost both copies is refused, so ordering would buy only a better salvage, at the price of every overwrite |
| Barrier-based write-back (Qin et al.) | Durability only at flushes | Nothing | The promise here is per acknowledgement |
| Open CAS, bcache, dm-writecache | Local block caches | Sequential detection | 54 bytes of RAM per line; bypass when full; cleaning only when idle |
| DRBD, Longhorn, Mayastor | Whole-volume mirrors with resynchronisation | Their reported faults, as tests | Inferring which copy is newer. Here etcd says which copies count |
| RAMCloud, Copysets | Wide or bounded scatter of replicas | About 16 partners per host | Unbounded scatter makes almost any double failure lose a volume |
| ZFS write throttle | A delay that grows hyperbolically with dirty data | The shape of the admission curve, per volume | One pool for all tenants |

**Expectation to check.** The survey's first lesson is that 200 µs is not a lead by itself, because
an uncached system reaches it on good hardware. The case for this design is backend offload, tail
latency and isolation.
