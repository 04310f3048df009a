# `image create` on a rolled-back etcd wrote into a live volume

Found by an independent tester (a model), whose part was "restore". The script is
`rolled_back_etcd_overwrites_volume.py`. The old etcd allocated the id of a later volume again, and 112 to 128
of that volume's blocks got another tenant's data.

## Cause

Managers learned the nodes' positions only from the nodes' own requests, and a closed port stopped those.

## Fix

Between the allocation of an id and the first write under it, `ReplicaQuorum::confirm_history` asks the
keepers of the metadata replicas for their positions, and waits for half of them. That half intersects the
majority that synced the earlier creation. It covers images, whether a manager or a host copies them, and
salvage.

## Test

`RestoreFaultTest.ImageFromARolledBackEtcdIsNotWrittenIntoALaterVolume` failed before the fix.

## Costs and alternatives

`image create` and `volume salvage` wait while more than half of the keepers are down. A storage node of
commit 200f777 cannot answer the request and counts as having no objection. A position in each backend write
would need etcd's term list on every storage shard.
