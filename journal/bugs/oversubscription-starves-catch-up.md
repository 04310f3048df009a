# A storage node was still catching up a minute after the last fault

**Found by.** Three independent testers (models), with `history_disk_faults` and its variants.

**Cause.** In the two logs that I read, the guests paid for many times what the devices delivered. Catch-up has a floor of a tenth of the
capacity, but the divisor that fits the paid rates to the capacity was applied to it too. In the simulator, twelvefold
oversubscription made a catch-up take 420 to 600 s instead of 92. Two reruns of the script did not show the symptom,
so the link to those logs is an inference.

**Fix.** The divisor does not apply to that floor.

**Cost.** Oversubscribed volumes lose up to a tenth of the capacity during a catch-up, as documented. The script can still exceed
its minute: a copy costs at least four I/Os, so a slow device is guaranteed only 16 of its 64 KiB chunks a second.

**Test.** `OversubscribedRebuildTest.CatchUpKeepsItsShareWhenPaidRatesFarExceedTheCapacity` failed before the fix.
