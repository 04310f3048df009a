# No alert preceded a full dirty budget

An independent tester (a model) found it while checking the alerts. The script is `full_dirty_budget_not_predicted`.

**Cause.** `TwinblkCachePredictedFull` compared with the limit of the whole log. Writes stop at a volume's budget, which is at most
about a third of that, and no metric showed it.

**Fix.** The rule also predicts the new `volume_dirty_fill_ratio`. Its limit is 0.75, because a healthy heavy writer stays near 0.7.
A budget in bytes would not do: a 4 KiB write takes 8 KiB of it, and the record limit can come first.

**Test.** The rule's case in `alerts_test.yml`, and `test_dirty_fill_ratio_refers_to_the_budget_of_the_volume`.

**Cost.** A seventh series for each volume.
