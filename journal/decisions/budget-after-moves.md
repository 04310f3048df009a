# Dirty budgets after a move

## Problem

On a saturated backend, a busy volume's writes stopped for seconds after it moved, and so did those of
its new neighbours. `MoveUnderLoadTest` reproduces it in the simulator, with 8 volumes of 200 IOPS on 4
hosts: in 5 of 8 moves the moved volume wrote nothing for all 4 s of the measurement.

1. A budget fell at once to the new share, below what the volume already held.
2. A copy granted at most what it stored of the volume plus a share of its free space, but the owner
   counted the records on the previous hosts too.
3. The new host's first destage round had up to 1,024 I/Os. At the volume's throttled rate it took 2 s,
   and a round frees space only at its end.
4. Destage's share of the volume's rate followed the guest's new writes. A blocked guest has few, and
   admission follows destage, so both stayed low.

## Changes

- A lease renewal carries the volume's dirty bytes. The budget is the share or, if that is larger,
  1.25 times those bytes, but above the share it never grows. At 80% of a budget, admission stays just
  below the destage rate, so the budget falls without a stall.
- Records that a copy lacks are added to its grant. The owner removes that part as it trims them,
  without waiting for a renewal, because trimming them frees nothing on that copy.
- Unthrottled rounds start at 100 ms of the paid rate and double.
- Destage's share has a minimum that rises as the budget fills from 70 to 80%.

## Measurements

All are simulated. A window is one second of a volume's requests, divided by its paid rate.

| Build | Longest gap between writes, moved volume | Neighbours | Worst window |
|---|---|---|---|
| Before (8 moves) | Over 4,000 ms | Over 4,000 ms | Not measured |
| All changes, four seeds (6 moves) | 9 to 18 ms | 8 to 37 ms | 1.08 to 1.35 |
| Without the two budget changes | 2,382 ms | 386 ms | 0.48 |
| Without the slow start | Under 100 ms | Under 100 ms | 0.27 |
| Without the minimum share | 17 ms | 12 ms | 1.81 |

The minimum share was expected to be the main fix, and moves do not need it at all. It even lowers
their worst window, because a write costs the backend three times as much as a read. It stays for
another case: 3 s after a stall of destage that lasted 6 s, the slowest volume writes at 0.64 to 0.91
of its paid rate with it, and at 0.28 to 0.29 without it.

Not tried: shrinking a budget by a fixed fraction of the freed bytes. It would end sooner, but a writer
whose destage runs at its paid rate would lose that fraction.
