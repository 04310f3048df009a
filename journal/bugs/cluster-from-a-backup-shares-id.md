# A cluster that started from another's backup shared its id

K19, known from the documents. A node of the copy that reached the original's managers proved a rollback and stopped them. Their restore would then have
merged the copy's history, with its deletions of the refused volumes.

**Cause.** A restore into an empty etcd always took the backup's cluster id.

**Fix.** The plan gets a new id if no reporting node has a name, a journal or a device of that cluster. Such a cluster has none of its data.

**Wrong guess.** [An earlier analysis](access-beyond-own-volumes.md) held that the lift would need both ids. It does not need one: if the original nodes return after all,
they are refused as foreign, and a restore of their own, into an empty etcd, returns their volumes.

**Limit.** Blank nodes with the original's names keep the id, since their devices may only be absent. With one authority they can impersonate those nodes anyway.

**Test.** `RollbackClaimTest.NodesOfAClusterThatStartedFromABackupAreNoWitnesses`.
It fails with the fix reverted.
