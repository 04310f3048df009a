# A scanning clone took its sibling's paid rate

An independent tester (a model) found it in its part `stress`. The script is `clone_starves_sibling`. The sibling got 9% of
it.

**Cause.** All clones of an image on a shard shared one pacer at the sum of their rates. Its queue was first in, first out,
so the sum was divided by bytes in flight.

**Fix.** Each miss, with its read-ahead, waits in the pacer of the clone that caused it (`ReadPayer`). Clones still share a
read that is in progress, unless its payer's backlog exceeds 100 ms and four times their own.

**Test.** `TenantRateTest.CloneKeepsItsRateWhileItsSiblingScans`, whose worst window rose from 0.25 to 2.2 of the paid rate.

**Cost.** A clone that passes a slower one reads those blocks a second time. Clones that read the same cold blocks in step
advance at the rate of whichever is ahead.
