# A storage failure cuts the rate of writers with a small dirty budget

The documents already had this bug. The script is `k14_small_budget_storage_failure.py`: with a budget of 2 s, writers
fall to a third of their rate when a storage node stops.

By the report's reading, destage waits for the node's eviction for longer than the budget's reserve lasts. No fix was
tried. `TenantRateTest.WriterWithABudgetOfTwoSecondsKeepsItsRateWhenAStorageNodeStops` is an expected failure, at 0.19.
