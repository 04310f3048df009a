# A volume that had lost its root or map could not be moved back or freed

**Found by.** `twinblk_simulate` on 4020294: seeds 900443, 702342, 703134 and 701289.

**Symptom.** In the first three, stored bytes remained after every volume was deleted. In the last, a detach was refused.

**Causes.** A deleted source of an image stays hidden until its holder removes the last reference. The references are in the map, which those seeds had destroyed, and only a missing
*root* had an exception. In the last seed, the root was destroyed during a handover. The destination had opened a fragment, and waited for the root without ever sealing it, so the
migration's abort never ended either.

**Fix.** If complete records show no clone, image or export, and the map fails to load with corruption, the manager deletes the volume. A handover whose root is refused ends its
session, and the recovery that follows seals the fragment.

**Not a bug.** Seed 901594 ends with a request for `node abandon`. It destroys one drive, lets a duplicate of another node join the groups before they are rebuilt, and then removes
the duplicate. That is the loss of two of three replicas, which needs that command.

Seed 900113 of a later commit had [another cause](refused-volume-cannot-be-detached.md).

**Tests.** `LostVolumeDeletionTest`. The seeds lead to other schedules now.
