# A rebuild that does not fit

## Problem

Six nodes in three racks were 65% full, and one was lost. Its rack's other node accepted 63 of the 128
groups, reached 100%, and was then evicted and readmitted indefinitely: a new map version every second.

The planner projected a target's fill from the mean size of a replica, up to 95%. Groups differ in
size, and the mean counted joining replicas that were still empty. A first attempt to reproduce it
with 64 groups passed; with 256, of about three chunks each, it failed.

## Options

| Option | Assessment |
|---|---|
| Only a lower limit | It moves the threshold. The error grows with the variance of the groups' sizes |
| Cancel copies on a nearly full node | With estimated sizes, the same group can be added and cancelled repeatedly |
| Exact sizes (chosen) | Each replica reports its allocated bytes, about 6 bytes more in a status. The planner adds what each joining replica still lacks |

The limit is now 90%, so that the target's complete groups can grow, or 95% if the group's other nodes
are above 90% too. A replica that was never complete is removed while its node's projection exceeds
100%. That covers growth during the copy, and a replacement device that is too small.

In the same scenario the map now stops changing, and 6% more data is then written without an eviction.
A full node whose replicas were once complete is still readmitted periodically, because only a
catch-up tells it about discards.
