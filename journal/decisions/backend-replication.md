# Backend replication: a version for each block

## Problem

The first design gave each chunk one version and let each batch name its predecessor. A new lease
holder's first batch for a chunk had to carry all of the chunk's untrimmed blocks, so that a replica could
accept it over any lower version. The host's interface lets it rewrite those blocks in batches of its
own choice. Then equal chunk versions no longer mean equal contents: a replica that applied an
abandoned batch and one that did not both reach the new holder's version.

## Options

These were compared by reasoning; only the last was built.

| Option | Cost |
|---|---|
| Chunk versions with a predecessor chain | The host must gather a chunk's whole backlog into one batch. Catch-up copies whole chunks or needs a change log. Each divergence needs a rule for who wins |
| A primary for each group, with a log and peering | Elections, log truncation, and one more hop. It would save the host two thirds of its TLS work |
| A version for each block, highest wins (chosen) | 16 more bytes for each block, 0.4% of the device |

With block versions, merging is commutative and idempotent. Late writes, repeats, catch-up, backfill
and repair are the same code, and it never matters which replica is the authority. Sums of hashes
give digests of chunks and groups that change in constant time. A node that missed one block of a
2 MiB volume wrote 16 KiB to catch up, superblocks and journal included.

A discard must keep its version, or a returning replica would resurrect the data. A chunk that is
zeroed as a whole therefore keeps an 80-byte record. Skipping the record on replicas that never had
the chunk was tempting, and is wrong when an evicted replica holds an abandoned write of it.

## Defects of the first design, and their fixes

| Defect | Fix |
|---|---|
| A replica acknowledges a write, is rolled back, and catches up from a peer that has not received the write yet. The host then completes it | Each start, and each metadata loss, gives the shard a new session id. The controller then changes its groups' versions. Catch-up waits for that, and the host needs all acknowledgements under one version |
| A stored map version is forgotten by an old disk | Nothing stores it. A starting shard reads the map linearizably, so it needs a manager |
| Two emptied replicas compare equal and serve zeroes | A stored marker says that a replica is complete. One of the compared replicas must have it |
| Two rolled-back replicas do the same | The map records each journal's sequence every 10 s, and a shard below it erases its markers |
| After a power loss, how long should a replica wait for the third? | It has no timeout and merges all in-sync replicas. The controller evicts the missing one if two complete ones remain |
| The source's newest version of a block is corrupt | The copy stores the version as a bad block, so the older contents are never served, and repair tries the other replicas |
| A map change reaches a host but not a shard before the managers fail | Shards accept writes of newer maps, and everyone can fetch a delta from a shard |

## What the random test found

It passed 398 of its first 400 seeds, and returned no wrong read in any run.

- A move whose target began to drain left its source marked as outgoing for ever (2 of 400 seeds).
- A node that registered while draining never entered the map, so nothing scrubbed its superblocks,
  and it could not restart after they were corrupted (1 of 3,000 seeds).
- Repeated failures filled a group's six entries with in-sync replicas in two usable racks, which left
  no entry for the third rack, so a drain never finished (1 of 4,000 seeds).

## Breaking each invariant

Each row is one change to the source. The last column counts wrong results or missing recoveries in
the 40 default seeds; the zeroes need faults that the random test does not combine.

| Invariant | Change | First directed test that fails | Seeds |
|---|---|---|---|
| I13 | No sync of the data | `I13CompletedWriteIsSyncedOnEveryReplica` | 5 |
| I13 | The host waits for two replicas only | The same | 31 |
| I13 | Eviction down to one replica | `I13EvictionLeavesTwoReplicasInSync` | 1 |
| I14 | A lower block version is accepted | `I14LateWritesDoNotReplaceNewerDataOrDiscards` | 1 |
| I14 | A write below the chunk's zero version is accepted | The same | 3 |
| I15 | Reads are served during catch-up | `I15RolledBackReplicaRefusesReadsUntilItHasCaughtUp` | 10 |
| I15 | The complete marker is ignored | `I15ReadFailsWhenEveryReplicaWasEmptied` | 0 |
| I15 | The high-water mark is ignored | `I15TwoRolledBackReplicasDoNotVouchForEachOther` | 0 |
| I15 | A new session changes no group version, so catch-up never starts | Nine tests | 32 |
| I16 | Writes of an outdated map are accepted | `I15ReplicaThatLosesUnfinishedWriteReceivesItAgain` | 25 |
| I16 | A new holder uses its cached map | `I16NewHolderDoesNotReadFromReplicaThatMissedItsEviction` | 0 |
| I17 | Data is not verified on the storage node | `I17ReadCombinesReplicasAndRepairsThem` | 6 |
| I17 | Block tables are not verified | `I17ScrubRepairsDataAndMetadataWithoutReads` | 3, then an abort |
