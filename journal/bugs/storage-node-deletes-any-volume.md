# One storage node's claim deleted any volume

**Found by** reading (K15). The tests below then showed it in simulation.

**Cause.** Servers believed each other about deletions. One node could announce a range of deleted ids, list or relay a tombstone, or store a root of a
foreign volume in its own group, whose checkpoint the sweep then applied. Any node could also list every root with its wrapped keys, and hand its peers
a group table of its own making.

**Fix.** A server acts on such a claim only if a manager confirms it.

| Claim | Check |
|---|---|
| A deleted range, or a slot with a tombstone's fence | The manager returns the ids that were allocated and have no record. What it does not confirm is dropped, and arrives again by the random exchange |
| A root that excludes a stripe | The manager names the volume's root group. A shard asks once for each volume, and only when it has something to exclude |
| A newer group table | A server reads a manager's instead, if one answers |

A node without a member of a root group gets its roots only with `omits_keys`. The caller sets that flag, so that a wrong judgement of membership is a refusal,
and never a merge of a root without its keys.

**Rejected.**

- Signed tombstones: ranges could not be joined, and a signature ends with its authority.
- Believing two nodes: a tombstone that only one drive has kept would never spread.
- Asking for the root group of every listed volume: 20,000 volumes and 1,200 shards would send about 12,000 requests a second after a restart.
- Making a catch-up wait for the confirmation: a replica that lacks a tombstone for some seconds harms nothing, and one that waits delays commits.

**Tests.** Three of `DeletionConfirmationTest` and three of `ConfirmedSweepTest` failed with the confirmation switched off. `ForeignGroupTest` has the keys and the table.
Its tests fail with the check of the keys, of updates or of the table's source reverted. The check of updates was not covered at first: the fence took effect, and the check
of the keys still returned the expected error. The test now commits afterwards.

**Cost.** While no manager answers, a deletion spreads no further, and the sweep frees no orphan of a volume that it has not confirmed yet. A server learns
another's newer table up to 1 s later then. In a rolling upgrade, a manager of 4020294 confirms everything, and a storage node of that release cannot list the
roots of upgraded ones.

**Open, and not coded.** A node that forges its *answers* can still destroy volumes.

- A member of a root group can replace its roots (`MemberReplacesNoRoot`, an expected failure). Hosts would have to sign each root. A certificate adds 600 bytes to
  a root that may already be near its 8 KiB. The signatures of idle volumes would end with the authority. A host of 4020294 commits unsigned roots after signed
  ones, and a replica that refused to merge those would count as caught up without them.
- Signed roots would not be enough. Their checkpoints and maps are verified by 32-bit checksums, so a member of a stripe's group can return other pages. That needs a
  cryptographic chain, in a new format of every stripe.
- Hosts take a server's newer table, and so do servers while no manager answers. A signature of the whole table fails for a copy that has kept groups from before a
  restore, and a refused table stops commits.
- The sweep needs the roots and tails of all groups (`ServerReadsNoRoot`).
- A mirror must be able to take the lease, and to trim and end its copy of the log.
