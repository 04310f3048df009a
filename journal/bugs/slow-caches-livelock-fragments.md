# With slow cache devices on all hosts, the owner replaced its fragment without end

**Found by.** An independent tester (a model) of the core: `slow_caches_livelock_fragments.py`.

**Symptom.** Three hosts whose devices take up to 2.8 s for a write acknowledged none of 12 writes in 45 s, and opened 36 fragments.

**Cause.** The stall timeout stopped growing at 1.2 s. Each seal dropped the appends in flight, so no record ever had the time to commit.

**Fix.** While consecutive fragments are sealed before their first commit, and their copies are only late, the timeout keeps doubling, up to 19.2 s.
A fragment keeps its timeout for at least eight times that long.

**Rejected.** Keeping the fragment if every other host has stalled recently: with 16 partners, a host that has not is always left.

**Cost.** A mirror that pauses within that period stalls writes for the longer timeout. It takes five failed fragments in a row to get there.

**Test.** `VaryingLatencyTest.WritesCompleteAlthoughEveryDeviceTakesSeconds`.
