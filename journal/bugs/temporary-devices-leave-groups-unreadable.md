# Groups stayed unreadable after temporary devices were exchanged for the original ones

Found by seed 7201 of `lift_model_soak.py`, in 4 of 7 runs at bdb7162 and 2 of 7 at 8f00a85. Five of six storage nodes ran on empty devices during a
refusal, and then all got their original devices back at once. After the lift, 1 to 4 of 16 groups had no replica that was caught up, and reads failed.

## Cause

In the logs of one run, the unreadable groups were among those that had survived on the one intact node, and its rack's other node had taken its place
in each. That node had registered late and been suspended, so its lost groups got joining replicas on the intact one. Those count as load, so rebalancing
moved the surviving groups to three temporary devices and erased the intact copy. Meanwhile `status` asked for the original devices, whose return removed all three.

The restore played no part. An earlier attempt in the backend simulator varied the map's state and the duration, and reproduced nothing.

## Fix

While the map lists an absent device, no running in-sync replica is removed as surplus, unless its node is drained or nearly full. Stopping
only the rebalancing would have missed the moves that had already begun, and the replacement of a briefly suspended replica.

## Cost

While a group is lost, moved groups keep four replicas.

## Test

`MostlyAbsentDeviceTest`. The script no longer exists, so it was not rerun.
