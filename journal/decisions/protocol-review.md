# Reading the lease protocol for counterexamples

100,000 random seeds had found no lost write. An independent review by a model then searched
`src/host/mirror`, `src/host` and the lease transitions for interleavings that random faults rarely produce.
Each bug below was reproduced by its test before it was fixed.

| Bug | Effect | Fix | Test |
|---|---|---|---|
| A delayed `ReplaceCopies` was applied after a later one | It delisted the only second copy. The loss of the owner then refused the volume for good | The request names the record's revision. After a failure the holder advances the revision before it continues | `LateReplacementOfCopiesDoesNotDelistNewerCopy` |
| Health trusted the holder's last inspection of a sealed fragment, up to 1 s old | `ok` although a copy had restarted on a rolled-back device. The loss of the owner then lost writes | A copy that restarted since it was listed degrades health | `HealthIsNotOkWhileRestartedCopyOfSealedFragmentIsUnverified` |
| Destage kept only the latest cut | The earlier of two `volume destage` commands returned without one of its blocks on the backend | All pending cuts are kept | `DestageCutTest` |
| A write that waited behind a partial write entered the commit queue after a refusal | It got no error and waited for good | It fails with the other writes | `WriteThatWaitsBehindPartialWriteFailsToo` |
| A copy without records dropped a pending trim and acknowledged it | The trim point was on one host, not two | The copy checks before it replies | `TrimThatOutdatedRecordCancelsIsNotAcknowledged` |
| A backend write retries without returning an error | `ok` although the host reached no storage node | A write that takes 10 s is reported | `HealthIsNotOkWhileOwnerReachesNoStorageNode` |

For the first, comparing the list of copies was the alternative to the revision; it fails when a list
returns to an earlier value. For the second, the holder could have reported the incarnations that it
verified. That would end the degraded state sooner, but a sealed fragment is destaged within seconds
anyway.

One change has no test. A session whose fragment another holder had sealed could start to destage
before its controller destroyed it, if the two coroutines resumed in the unusual order. It now returns.

## Limits that were found and remain

- A lost or unusable cache device together with a mere restart of the other copy refuses the volume
  until `node remove --accept-rollback-risk`. That follows from I9.
- Nothing scrubs the write log, so health is `ok` while corruption is unread. With the previous point,
  two corrupt checkpoints and a later power loss need an operator.
- Partners are in other racks, so with hosts in only two racks an owner whose cache device failed finds
  no two copies in different racks, and its writes wait. This was read, not tested.

## Tests that were changed after they failed

| Commit | Change | Assessment |
|---|---|---|
| 0c65022 | The log's model allows `kNoSpace` when the guaranteed cost is zero (seed 12369) | As strict. Every append costs more than zero, so it always exceeded that guarantee; the model had only missed the cost of an append that ended between two of its checks. `LogCapacityTest` keeps the guarantee itself from being zero |
| 1b70735 | The takeover test accepts a released lease | As strict. It does so only without fragments, and only the mirror can have destaged them |
| 1b70735 | A corrupt host in state `failed` gets a new device | Weaker: it excused any failure of that device. It now applies only if both checkpoints are invalid |
| 8a1f41e | A rejected removal of a storage node is repeated | Weaker: it repeated every failed precondition. It now repeats only the one about racks |
| 8a1f41e | 3 s pass before the final attach | As strict about data. Directed tests attach 50 ms after a start |
| 99c0420 | No other host crashes after a corruption, even after a destage | Weaker: the case was no longer run. `CorruptHostTest` runs it, permits a refusal only for an unusable device, and requires all data afterwards |
| 0223882 | The real-process test without a control plane lost its limit of 5 s on a write stall | Weaker. The limit is restored |

The later changes to the history checker and the backend's tests add cases or rename values. Changes
made before a test's first commit could not be checked.
