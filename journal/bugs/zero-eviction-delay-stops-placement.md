# A zero eviction_delay stopped placement

**Found by.** An independent tester (a model) whose part was "environment". Script:
`zero_eviction_delay_stops_placement`.

**Symptom.** `--check` accepted `"0s"`, and restarted storage nodes never rejoined.

**Cause.** The timeout of a poll is half of that delay.

**Fix.** Values below 100 ms are rejected.

**Test.** `test_zero_eviction_delay_is_rejected`.
