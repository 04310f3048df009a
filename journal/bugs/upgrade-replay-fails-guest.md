# A mirror that replayed its log counted as lost

An independent tester (a model) found it. The script is `upgrade_replay_fails_guest`. In the
documented upgrade, a replay of 15 s gave guests I/O errors.

**Cause.** A host listened only after its replay.

**Fix.** It listens first, and closes each authenticated connection until the replay ends. [The rule for other protocol
versions](k21-other-protocol-version.md) then applies.

**Test.** `UnreachablePeerTest.VolumeWaitsForMirrorThatReplaysItsLog`.

**What failed.** The client at first erased the idle connection object, and with it what it had seen.
