# A schedule hid its failures, and skipped an interval after a clock was ahead

Both were known from the documents.

**Fix.** Every manager runs every schedule, so `status` warns of the failures of the manager that answers.

A snapshot with a future name made its interval look done. A manager now remembers the future names. If an interval's
name is one of them and no snapshot has appeared since, it takes another one, named a second later.

Doing that for every future name was rejected: a manager whose clock is behind sees only such names, and its surplus
snapshots would halve the retention. A manager that restarts within the interval has forgotten the names, and skips it.

**Tests.** `SnapshotSchedulesTest`.
