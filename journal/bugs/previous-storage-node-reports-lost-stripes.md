# Open: in a rolling upgrade, a storage node of 4020294 can report garbage as lost stripes

**Found by** an independent tester (a model), whose part was the metadata (`previous_storage_node_reports_lost_stripes.py`). The node was down during overwrites
and deletions, and the health stayed `critical` until it was upgraded too. No data was lost. Commit cd8e8948 has the bug as well.

**Cause, by reading.** Its repair cannot tell the units that it should have deleted from a loss. It lacks three things that upgraded nodes no longer give it: a
tombstone, which they replace with a range; the checkpoints in groups of which it is no member; and, since c4a5047c, the roots of such groups.

**Why no fix was coded.** The first needs a slot for every volume that was ever deleted, which old members would also store. The other two would reopen what
[storage-node-reads-every-stripe](storage-node-reads-every-stripe.md) and [storage-node-deletes-any-volume](storage-node-deletes-any-volume.md) closed, since any node can act as an old
one. Answering without the keys instead of refusing is unsafe: a member that is mistaken for a stranger would merge such a root.

**Remedy.** Upgrade the node that reports the stripes.

**Test.** `PreviousReleaseTest.MissedDeletionsAreNotReportedAsLostStripes` is an expected failure. The tests lack the released binary, so current servers send that release's root requests, without
`omits_keys`. That alone gives 4 lost groups, and none with the field, which confirms the third cause. It takes one such server that missed deletions, and another that has restarted since it made them.
The test also checks that the data is intact and that the upgrade ends the report. It does not cover the tombstones.
