# Adding servers to a nearly full cluster stopped its guests' writes

**Found by.** An independent tester (a model) of overload. Script: `wider_code_stops_destage_after_growth`.

**Symptom.** After three servers joined three, nothing was destaged for 50 s, beside three empty drives.

**Cause.** Replication beyond the new code counted as 50% garbage, so collection was behind and the guest could write only half of what it freed. That credit counted dead pages, and
a fully live stripe has none.

**Fix.** Parity no longer counts towards being behind, and the credit includes what a wider code saves.

**Test.** `FullClusterTest.GuestDoesNotWaitForStripesToGetAWiderCode`, where a commit took 19 s.
