# A host accepts more paid IOPS than its CPUs serve (open)

Known from earlier testing by a model. A host with the default of one shard accepts 200,000 paid IOPS, but was CPU-bound at
62,000. Four of 30 volumes then got 0.13 to 0.55 of their rates, while most kept 0.95.

**Cause.** `max_paid_iops` does not follow the shard count. Volumes below their paid rates have no window, so the shard
serves them by queue depth and not by rate.

**State.** No scheduling reaches 0.9: with all accepted rates in use, 62,000 / 200,000 leaves 0.31 for each. A default of 60,000 for
each shard would refuse attaches, including failovers, that the documented default accepts. Sharing the shortfall by rate was not tried: it needs a divisor for each shard's windows.
With rates of 8,000 and 2,000, the worst volume gets 0.66 to 0.83 of its share.
`status` warns of such a host.

**Test.** The expected failures `StormTest.HostServesThePaidRatesThatItHasAccepted` and `CpuShortfallIsSharedByPaidRate`, and
`test_host_refuses_more_paid_iops_than_its_capacity` for the warning.
