# A clone's reads wait while the managers and one storage node are down

**Found by** a tester, on real processes. **Open.**

A reader of a snapshot loads the parent's root again only after a stripe is gone, which collection causes. That read needs every
in-sync replica of the root, and only a manager evicts a dead one. Either fault alone causes no wait.

**Idea, not tried.** A snapshot's contents are the same under every root that has it, so any replica's newer root would do for this
reader. Only the answer "the root lacks the snapshot" needs all of them.

**Test.** `CollectedParentIsReadWithoutManagersAndOneStorageNode` is an expected failure.
