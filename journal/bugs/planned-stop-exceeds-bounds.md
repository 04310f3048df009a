# A planned stop exceeded its documented durations

A comparison of the documents with those of the last release (by a model) found two promises that earlier
fixes had weakened. There is no script, and no release had this bug.

| Promise | Cause | Fix |
|---|---|---|
| About 0.5 s | A host with only sealed fragments waited up to 1.25 s for an inspection, in order to announce its stop | It exits at once. When a copy becomes silent, the lease holder reads the stop from the node's record |
| At most 13 s if a seal does not commit | Each takeover restarted the timer | The stop ends 12 s after its announcement or its last seal |

A bound that also holds while seals keep committing would refuse volumes
([bugs/planned-stop-misses-seal.md](planned-stop-misses-seal.md)). Time in which the process is paused does
not count either.

## Test and cost

`PlannedStopDurationTest`. A holder reads its volume's record once more when such a host becomes silent.
