# An overloaded host shared its shortfall unequally, and `status` blamed the backend (partly fixed)

**Found by** the simulations (K38), and by a run on real processes with a host on one CPU: five volumes of 1,000 to 24,000 paid IOPS, with 16 KiB
requests at depth 128, of which 70% were writes. They got 0.2 to 0.5 of their rates. `status` had no warning, and reported `is_oversubscribed`.

**Causes.** A shard serves volumes in proportion to their requests in flight. `ShardMonitor` needed every sample of the loop's delay to exceed 0.5 ms,
but a real shard's minimum is often near zero, and it does not see the back thread. Destage that waited for that thread was reported as `backend_latency`, from
which the managers infer an oversubscribed backend.

**Fix.**

- The shard's limit of [control-law.md](../decisions/control-law.md) is merged. Its first step now removes only the spare traffic, so that one shallow guest does not take
  the others' rates at once. `CpuShortfallIsSharedByPaidRate` rose from 0.78 to 0.82 to between 0.92 and 0.96, and still serves 0.23 of the rates.
- A mean delay of 125 µs suffices for the report, though not for the limit.
- A volume below its rate that waits for its dirty budget, while requests spend over 2 ms outside the drives, reports `host_oversubscribed` and not `backend_latency`.
  In the real run, the host was then named in four of four samples, against none before, and the backend in none, against four. Only `PathMonitorTest` covers a part of this rule.

**Wrong guess.** The report first required that the back thread's own loop explain the delay. That named the host in none of four samples, probably because bulk
transfers wait in the background queue, which a yield does not measure. The warning therefore names the CPU and the path.

**Open (K23).** In the real run the shares stayed unequal: about 0.27 for the two highest rates and 0.4 for the others. The small volumes needed 4 s to
reach their rates after the overload, on a busy machine. `max_paid_iops` is still not measured, `HostServesThePaidRates*` names its host with only one of four seeds,
and `bench/performance.py full-host` was not run.
