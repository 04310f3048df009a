# A lift could not use the replica of a storage node that its refusal had revoked again

Found by a model, by reading. A storage node is revoked in the backup and reinstated later. The refusal revokes it again, and the restore admitted it only once
the other nodes had verified the former records. If they were no quorum without it, the restore waited for its report, and `--lost-node` lifted nothing.

**Fix.** For that decision the node counts as having a current replica. It cannot have confirmed a later revocation of itself, so the others of the quorum would
have that. Each node is judged alone, since two could hide each other's revocation.

**Test.** `test_revoked_replica.py`.
It fails with the fix reverted.
