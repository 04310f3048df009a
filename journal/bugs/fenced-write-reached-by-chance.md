# The random faults reached a fenced storage write only by chance

**Found by.** Developers (models) whose changes of the simulated timing made `RecoveryCoverageTest` miss `storage.write_fenced`.

**Cause.** A former holder's write ends at the capability check. The chunk's version fences only a write of an earlier epoch of
the *present* holder. Such a write had to outlast that host's restart and its next destage, but a partition's data arrives within 200 ms of its end.

**Fix.** The fault `delay_destage_past_restart` delays those writes by up to 5 s. The first 500 seeds reach the probe 345 times instead
of 7, and all pass. The rarest required probes now have 14 hits.
