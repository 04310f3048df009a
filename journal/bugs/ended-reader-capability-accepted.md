# An ended reader capability was accepted again

**Found by** a review of the tests (see [successor-tests-review.md](../decisions/successor-tests-review.md)). It had no script.

**Symptom.** After `snapshot detach` and a restart of a storage node, the host could read the volume and its ancestors again, later writes
included. The same held for a deleted clone.

**Cause.** A server ended a capability only on a higher version of each dependent. A deleted record has no version, and the managers did not
report deletions at all, so a server also missed one between two polls.

**Fix.** A server keeps the ids of all volumes and exports, as of a revision. A capability names the revision at which its dependents existed,
so a dependent that a later list lacks is gone. The first poll has the whole list, and later ones its additions and removals. The draft in
b4f00dad sent all exports with every poll, and did not cover clones.

**Tests.** `I23CapabilityOfAnEndedExportIsRefusedAfterAStorageNodeRestarts` and `I23CapabilityOfADeletedCloneIsRefusedAfterAStorageNodeRestarts`
failed before.

**Cost.** About 10 bytes for each volume in each storage shard, and four fields.

**Second fix.** At first the list did not advance while a restore was unproven or a record was unreadable, because a running clone may lack its
record, and a server that restarted then accepted ended capabilities. Now it always advances. It lists an unreadable volume by the id in its key,
and an unreadable export by a hash of its key, which the capability has too. A volume that a refusal does not list loses its ancestors, as the listed
ones lose their service. The three `I23CapabilityOfADeletedCloneIsRefusedWhile*` tests failed before.
