# Open: access beyond what a node needs

All were known from the documents. Each design below was examined on paper, and none was built.

| Bug | Design | Why not |
|---|---|---|
| A clone's host reads its ancestors' later writes | Limit its capability to the stripes that existed at the snapshot | Collection moves the snapshot's blocks into new stripes, beside later writes, and the snapshot's map is a part of the current checkpoint |
| | Give the parent a new key at each clone | Writes between the snapshot and the clone stay readable, and a root holds about 50 keys |
| | Derive a key for each snapshot from a hash chain, so that a key reveals only earlier ones | This would work for encrypted volumes. The write path would have to change keys exactly at the cut, and every stored volume would need a new key first. It is the design to build |
| Any host reads any volume's record | Refuse hosts that the record does not name | A former mirror, or the target of an abandoned copy, needs the record to free its log, and no record lists those |
| | Send them only the epochs and fragments | A host journals each record that it acts on, and a restore would then store the incomplete one. Three rules of the restore would have to merge fields |
| A deleted volume's wrapped key stays in freed space | Overwrite the drives' metadata | The key is also in etcd's history, the replicas' journals and every metadata backup, and a flash device keeps overwritten pages. Only a rotation removes its use |
| A cluster from another's backup shares its id | Give a new id to a restore that no node of the backup takes part in | The same restore begins a refusal that those nodes may return to lift, so the lift and the device labels would need both ids. Only the operator knows which is meant. It was [fixed later](cluster-from-a-backup-shares-id.md) |

**Tests.** The expected failures `AccessLimitsTest`.
