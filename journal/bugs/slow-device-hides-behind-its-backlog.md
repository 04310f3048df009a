# A slow mirror was kept because of the backlog that it caused

**Found by.** `MirrorWithSlowDeviceOrNetworkIsReplacedWithin2Seconds`, after an unrelated change had shifted its random numbers. It failed for 1 seed in 20.

**Cause.** A device counts as slow from 25 ms for a write, or from 75 ms while it has a backlog, because large batches take longer. This one took 45 ms
for three renewals without a backlog, and then had one, just before the second of lag that a replacement needs. The higher limit applied from then on.

**Fix.** A device that was slow before its backlog keeps the lower limit until a write is fast again.
