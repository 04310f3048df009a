# A host accepts more paid IOPS than its CPUs serve (open)

Known from earlier testing by a model. A host with the default of one shard accepts 200,000 paid IOPS, but was CPU-bound at
62,000. Four of 30 volumes then got 0.13 to 0.55 of their rates, while most kept 0.95.

**Cause.** `max_paid_iops` does not follow the shard count. Volumes below their paid rates have no window, so the shard
serves them by queue depth and not by rate.

**State.** The default is now 60,000 for each shard, and a forced attach ignores it. It is a constant, so slower CPUs still accept too much;
`status` then names the host. [A divisor for each shard](../decisions/control-law.md) shared the shortfall, but left every volume with less.

**Test.** The expected failures `StormTest.HostServesThePaidRatesThatItHasAccepted` and `CpuShortfallIsSharedByPaidRate`, and
`test_host_refuses_more_paid_iops_than_its_capacity` for the warning.
