# A lift undid revocations and reinstatements that had no update key

Found by a model, by reading. A lift takes the former state of each name unless a key under `refusal/updates/` marks a later command. A manager of 4020294 writes
none, so its revocation was dropped. If etcd and the refusal's replicas were lost, the key of a reinstatement was lost, and the name was revoked again.

**Fix.** The record itself, which every node stores, has both facts. A refusal flags the entries that it copies, and the lift drops only flagged ones; the earlier
release keeps that unknown field. A reinstatement during a refusal adds the name to `reinstated_names`.

**Limits.** A manager of 4020294 that revokes a name which the refusal already lists changes nothing, so the lift cannot see that command. Its reinstatements are
undone, which is the safe side. The lift of a refusal from before this change keeps every entry.

**Tests.** `RefusalLimitsTest.LiftKeepsARevocationWithoutAnUpdateKey` and `LiftKeepsAReinstatementThatOnlyTheManagersKnow`.
Each fails with its part of the fix reverted.
