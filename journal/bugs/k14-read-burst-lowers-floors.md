# A burst of spare reads lowered every floor (K14)

A developer (a model) found it by measuring the overload seeds over windows of one second instead of two. When six idle
volumes began to read at depth 256, all volumes fell to 0.42 to 0.60 of paid rates that fit (seeds 30 and 35).

**Cause.** The reads that were sent at a zero price left 100 ms of backlog. It was already draining once the price had removed the
spare traffic, but the floor divisor followed its length up to 2.5, and took 0.9 s to return while the devices idled.

**Fix.** A backlog of reads raises the divisor only after 0.3 s without spare traffic, and not while it drains.

| Rule, with [the budget's reserve](k14-small-budget-storage-failure.md) | Seed 30 | Oversubscribed writers, ten seeds (target 0.643) |
|---|---|---|
| None | 0.82 | |
| Wait 0.15 s | 0.81 | 0.63 to 0.66 |
| Wait 0.3 s | 0.99 | 0.62 to 0.66 |
| Also not while it drains | 0.92 | 0.61 to 0.65. A write backlog moves in whole commit rounds |
| Both, for read backlogs only (chosen) | 0.98 | 0.64 to 0.65, as before |

**Test.** `OverloadTest`, case `BackendWithReadBurst`. It gets 0.37 without this rule and the reserve. Without only this rule it gets
0.93 to 0.96 and passes, so no test fails for this rule alone.

**Cost.** Real oversubscription by readers is shared in proportion, and reported, 0.3 s later. One of ten seeds of the
oversubscribed mixed load had a window of 0.632; none of ten was below 0.643 before.
