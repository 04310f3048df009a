# `FullBackendFaultTest` fails with other seeds (open)

`TWINBLK_TEST_SEED` 1 to 60 gives 480 scenarios. Twelve stalled or stayed full after the filler's deletion, and six did not report `critical` within the first second.

All six stalls whose logs were read had clones with waiting writes. The fault injector adds up to three clones and 24 MiB of images, and this test's drives
have 16 MiB. So the cluster may really be full. That is a guess: its live bytes were not counted, and a violation of B8 is not excluded.

`ClusterThatFillsDuringARackOutage*` failed in 6 of the 60 seeds. The three that were read had ratios of 1.09 to 1.10, below its regression limit of 1.1.
