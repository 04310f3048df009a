# One full drive stopped collection, and a cluster stayed full after a rack outage

**Found by.** The simulation `ClusterThatFillsDuringARackOutageAdmitsWritesAfterIt`, which was an expected failure. An independent tester (a model) of overload suspected the
same cause behind a soak that stalled with 26% live data.

**Symptom.** A cluster that filled with replicas during an outage stayed full at about 0.8 of its capacity. With unequal drives, discarding a quarter of each stripe freed nothing.

**Cause.** When each group of the usual code had a member without space, the store reported replicas as the present code. A coded stripe is then worth collecting only with over
33% garbage (3+3) or 54% (8+3), and a replicated one gains nothing from its code. The reserve that collection could have used stayed unused.

**Fix.** Lack of space no longer changes the code that collection plans with. Such a round names one target group, and takes victims that free more than it writes on each member
that needs its reserve. It tries the best group of the usual code, and then the victims' own groups.

**Rejected.** Simply preferring the usual code moves data from large drives into the reserves of small ones, until those are used up.

**Tests.** `UnevenDrivesTest.UnequalServersStopAdmissionAndCollectGarbage`. The rack outage test now requires its target of 1.25, and passes with `TWINBLK_TEST_SEED` 1 to 60.
