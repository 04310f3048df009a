# Keepers in two racks confirmed commands independently

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`two_rack_keepers_split_quorum.py`. After `node abandon` and a rollback, a restore dropped a confirmed volume.

## Cause

All keepers outside one rack were a write quorum. With two racks, each rack is such a set.

## Fix

One rack alone counts only if it has the last name.

## Test

`KeeperQuorumTest` now has four layouts with two racks.

## Costs

With two racks, the failure of that rack stops commands until it returns or is abandoned.
