# A second paused mirror stalled writes for over a second

Found by an independent tester (a model; part: the record of requests), with `second_mirror_pause_stalls_writes.py`. With three hosts,
each pause within 10 s of the previous one stalled writes for 1.16 s instead of 200 ms.

**Cause.** The paused mirror and the one that had failed earlier were both avoided. `select_copies()` needed one of them, and
waited for the probes of both.

**Fix.** It waits only until the answers give two copies, and gives every avoided host 20 ms. The script's stalls are 179 to 210 ms.

A second silent host that had not failed as a mirror within 10 s was still awaited for 1 s, because it would be preferred. While a copy is suspect,
it now gets 20 ms if the others' answers give two copies without a suspect or draining one.

**Test.** `MirrorSelectionTest.PausedMirrorIsReplacedPromptlyByOneThatFailedRecently` and `AnotherSilentHostDoesNotDelayTheReplacement`, which was an expected failure.
