# A long gap in a drive's log passed for its end

**Found by** an independent tester (a model; part: stripes), by reading. It had no script.

**Symptom.** With over 512 KiB of its metadata log destroyed, a drive started as if rolled back. The frames after the gap stayed valid, so once new
frames had filled it exactly, the next start could have replayed two histories. The test shows the start, not the second replay.

**Cause.** Replay searched only 512 KiB for a later frame.

**Fix.** It searches 5 MiB plus half of what it has replayed, which is as far as a generation of that state extends, and fails the drive if it
finds one. Starting a new generation at each start would have cost a checkpoint, and chaining the frames a new format.

**Test.** `LongGapInTheLogFailsTheDrive` failed before.

**Cost.** A start reads up to half as much again, plus 10 MiB.
