# A rebuild on slow drives takes the paid rates of writers (open)

**Found by.** An independent tester (a model) of the core. 19871c9e and 4020294 have it too.

**Symptom.** Five storage nodes have drives of 8 MiB/s, and one is killed. Once the rebuild starts, two writers that pay 40 IOPS fall
from 220 to 0-12, and one that pays 100 falls to 2-55 when its dirty budget is full. That lasted for the remaining 20 s of each run, and
for 16 s at 20 MiB/s. No data is lost.

**Cause.** The pacing of repair assumes that a transfer is short. Here one unit is charged 257 paid I/Os, which is 4 s of repair's
reservation. A trace of `BackgroundPacer` shows three effects:

1. A source does not pace reads for repair, and the target follows only its own price, which lags. One of the four targets started five
   units in 1.4 s, which is about 5 s of one drive's work. At a zero price, all eight workers start at once.
2. Those reads count in the source's read backlog, with up to four slices each, against a target of eight operations. The
   `PriceController` takes that for oversubscription, and the divisor rose to 256 in 14 s. It lowers the paid rates, but not
   repair's reservation ([oversubscription-starves-catch-up](oversubscription-starves-catch-up.md)), so the backlog stays.
3. `VolumePacer` limits the spare debt of one request to 2 s. At any price, repair can thus start a unit every 2 s, which is twice its
   reservation.

**Attempts.** Each row is one run of the script, which passes with fewer than 3 seconds in which a writer has less than half of its
rate. None passed, so none is in the product, and the other simulations were not run with them.

| Change | Such seconds | Writer that pays 40 | Writer that pays 100 |
|---|---|---|---|
| None (two runs) | 15, 17 | 0-40 | 2-100 |
| A: charge a transfer in parts of 16 paid I/Os, with the latest deadline | 19 | 0-20 | 13-100 |
| B: keep the divisor at 1 (only to confirm the second effect) | 5 | 0-28 | 100 |
| A and B | 5 | 0-36 | 100 |
| A, and a source reads one unit at a time | 4 | 12-60 | 100 |

A slowed the transfers to one every 3.4 s, but the divisor still reached 122. In a variant of the simulation below, A without the
later deadline lowered the worst second from 0.66 to 0.25. The last row is the best lead. It needs a limit that depends on the drive's speed,
or it would slow the rebuild of fast drives, and a hung read must not block the others. Not tried: leaving repair's reads out of the backlog that
raises the divisor, and transferring a unit in paced parts.

**Script.** `rebuild_starves_paid_writes.py`.

**Test.** `SlowDriveRebuildTest.WritersKeepTheirPaidRatesAfterTwoDrivesAreWiped` is an expected failure. Its worst second has 0.60 of the
paid rate (0.43 to 0.62 over six seeds), with a regression limit of 0.4. It is milder than the script, in which four drives
rebuild at once.
