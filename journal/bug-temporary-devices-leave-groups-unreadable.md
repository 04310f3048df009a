# Groups stayed unreadable after temporary devices were exchanged for the original ones

Found by seed 7201 of `lift_model_soak.py`, in 4 of 7 runs at bdb7162 and 2 of 7 at 8f00a85. Five of six storage nodes ran on empty devices during a
refusal, and then all got their original devices back at once. After the lift, 1 to 4 of 16 groups had no replica that was caught up, and reads failed.

## Cause

Not confirmed. Those groups may have moved entirely to the temporary devices, whose joint removal exceeds the failure model.

## Status

Open, without a test; no fix was tried.
The same exchange of devices in the backend simulator, with and without an unproven map and with seven durations, left every block readable.
