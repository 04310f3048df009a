# `FullBackendFaultTest` failed with other seeds

**Found by.** `TWINBLK_TEST_SEED` 1 to 60, which gives 480 scenarios. Twelve stalled or stayed full after the filler's deletion, and six did not report `critical` within a second.

**Causes.** Both were faults of the test.

- The faults add up to three clones and 24 MiB of images, and the drives had 16 MiB, of which admission allows about 8. In six stalled runs the checker counted 6.3 to 6.9 MiB of live blocks in
  7.6 to 8.4 MiB of stripes, and no leaked, pending or deletable stripe. The cluster was really full.
- The filler stopped at the first share of zero that it saw. Its own estimate includes stripes that the other volume is about to delete, so the managers sometimes never saw a full cluster.

**Fix.** The drives have 64 MiB, and the filler ends when the share has been zero for 3 s. All 480 scenarios pass.

**Wrong guess.** That the cluster hovered at its limit. A hysteresis of 1 MiB in the managers removed only 9 of the 23 failing seeds of that moment, and was taken out again.
