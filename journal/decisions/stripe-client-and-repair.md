# The stripe client and repair

**Problem.** Hosts must write and read stripes around failed drives without a manager, and members must
find their missing units without confusing them with writes and deletions in progress. Rejected options
below were rejected by reasoning, not built. The tests use in-memory servers.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Matrix | ISA-L's Cauchy matrix: with one data unit its second parity unit is no replica | The same with rows scaled to start with 1 |
| When a write ends | At B2: every healthy write would leave a unit behind, and the slowest drive would give no backpressure. At all units: one drive stalls destage | B2, then 25 to 100 ms for drives that have no stragglers |
| Timeout of a write | Any RPC timeout or cancellation probes the connection, and closes it below 1 Mbit/s ([the old bug](../bugs/slow-link-livelocks-destage.md)) | None. Pings on the control channel detect a silent server. An abandoned write's calls continue |
| Pacing a stripe | One charge: 4 MiB at 500 IOPS is half a second of debt, which the guest's reads wait for | Steps of four paid I/Os before it is sent |
| Hedge delay | A multiple of the mean, which a slow drive raises | Four medians, at least 15 ms |
| Finding missing units | Periodic listings: 150,000 entries for each member of a full group | An additive digest. The difference of two digests survives common writes and deletions, so a known difference is not listed again |
| Caught up | Having listed any `k` members: a stripe that is only on two silent replicas would be dropped with them | At most `k` unit indexes have a silent member. A completed write has more units than that |
| Deleted stripes | The sweep alone: it knows of a deletion only after the next anchored checkpoint | Also the drive's recent deletions. A failed write deletes its own units |

## Wrong guesses

- The wait for stragglers was first as long as the write had taken, without a limit. A write that met B2
  after 5 s then waited 5 s more.
- A full drive's refusal was ignored if it arrived after B2 was met. Repair would then have put destaged
  data into its reserve (B8). `FullDriveStopsDestageButNotReservedWrites` failed.
- `GuestReadDoesNotWaitForTheDebtOfAWholeStripe` first stopped reading when the write ended, and so passed
  with a single charge.

## Mutations

| Mutation | A test that fails |
|---|---|
| B1: pages are not verified | `UnitOfAnotherStripeIsNeverReturned` |
| B2: any `k + 1` units complete a write (counterexample 10) | `NineOfElevenUnitsInSixRacksDoNotCompleteAWrite` |
| No hedge | `DriveThatDiesOrSlowsDelaysNoReadBeyond50Milliseconds` |
| I28: a write times out after 2 s | `WritesOnASlowLinkFinishWithoutLosingConnections` |
| B12: a stripe is charged at once | `GuestReadDoesNotWaitForTheDebtOfAWholeStripe` |
| I16: a listing does not persist the version (6) | `WriteUnderAnOldVersionDoesNotCompleteAfterTheReplacementHasListed` |
| Caught up whatever members are silent (19) | `ReplacementWaitsWhileSilentMembersMayHoldAllUnitsOfAStripe` |
| B7: exclusions are ignored (11) | `UnitThatMissedItsDeletionIsNeitherReportedNorCopied` |
| B11: an outgoing member erases before its release | `ReplacementCopiesFromTheOutgoingMemberWhichErasesOnlyWhenReleased` |
| A deletion during a rebuild is ignored | `StripeThatIsDeletedDuringItsRebuildDoesNotReturn` |

## Cost

`erasure_code_benchmark`, CPU time of one core of a shared AMD EPYC, three runs, stripes of 4 MiB that
exceed the caches. It includes checksums and allocation, and no network or device.

| Code | Encoding, GB/s of data | Rebuild, GB/s of units |
|---|---|---|
| 1+2 | 19.9 to 20.8 | 12.7 to 13.0 |
| 3+3 | 1.4 | 3.1 to 3.3 |
| 8+3 | 5.8 to 5.9 | 1.2 |

The cause of the low rate of 3+3 was not found; page faults in its larger parity buffers are a guess. A
drive's rebuild rate on real servers is not measured.

## Open

- One differing stripe makes a member list the whole group. After an outage of a full server that is
  expensive; digests of ranges would bound it.
- A drive forgets its recent deletions at a restart. Until the next anchored checkpoint it can then copy a
  replicated stripe whose deletion another member missed.
