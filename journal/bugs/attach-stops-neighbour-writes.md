# A smaller dirty budget stopped all writes for minutes

An independent tester (a model) found it in its part `stress`. The script is `attach_stops_neighbour_writes`. Attaching an
idle volume stopped a neighbour's writes for 108 s.

**Cause.** The budget in bytes fell only as destage freed space, but the record limit that derives from it fell at once, to
below the number of dirty records.

**Fix.** `RecordAllowance` applies the same rule, `shrink_limit`, to the record limit. It is on the lease holder, so it also
covers a move and a lower paid rate, and needs no protocol change.

**Test.** `RecordAllowanceTest` checks the rule with budgets of 20 and 4 GiB. It is new code, so only the script failed
before the fix; its worst window is now 923 writes.

**Cost.** The indexes may hold a quarter more records than the volume had when its share shrank.
