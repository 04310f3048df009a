# The salvaged copy of a plaintext volume had no key

**Found by** an independent tester (a model), whose part was the operator's tools, as a lead.

**Cause.** Only the keys of its source made a salvaged copy encrypted, although every other new volume and clone gets a key.

**Fix.** It gets one whenever a manager has the master key. Without one it stays plaintext like its source, as `volume show` reports, so that a lost master key does
not prevent that recovery.

**Test.** `SalvagedCopyOfAPlaintextVolumeHasAKey`. `PlaintextVolumeIsSalvagedAndFlattenedWithoutAMasterKey` is unchanged.
The first fails with the fix reverted.

**Cost.** Such a copy depends on the master key. Its inherited blocks stay plaintext until `volume flatten`.
