# A volume without its root or map could not be detached

**Found by** `twinblk_simulate` (K30): seeds 3100174, 3101370 and 3101840, and earlier 900113.

**Symptom.** `volume detach` failed with "its previous host may still serve it because it cannot be fenced", so the volume could not be deleted.

**Causes.** There were two, which is why an earlier grace period alone changed nothing.

1. If the record already had a refusal, the detach gave up at its second attempt, 35 ms after the command. The holder of a volume with a lost map was about to seal the fragment.
2. Both hosts of the log had restarted, and other machines had used their names meanwhile, so no registration showed the end of the old processes. The recovery fenced both copies,
   but seals nothing without the root, and left no trace of the fence.

**Fix.** The detach fails only after the refusal has lasted 4 s. A recovery whose root is refused stores the fragment's observed end, as one whose root is slow already did. That
follows the fence of both copies and the end of the read lease, so the detach accepts it. An end of zero is now stored too.

**Tests.** `LostVolumeDeletionTest.*AfterItsHostsWereDisplaced` and `DetachOfAVolumeWithoutItsMapWaitsForTheSeal` failed before. The three seeds pass.

**Cost.** The first refusal of such a recovery is recorded up to 3 s later.
