# After a salvage, an unrelated host could not be drained

An independent tester (a model) found it in its part `writelog`. The script is `salvage_lease_blocks_drain`.
The drain waited for `the host releases the lease once the dirty data is destaged`.

**Cause.** A root change of a refused volume gives a random host the lease, and that host never finishes recovering the log.

**Fix.** A drain returns such a lease to a host of the log, which restores the state before the command. These leases also
no longer count against a host's limit of root leases, which they would have filled for good.

**Test.** `LostMetadataSalvageTest.RootLeaseOfARefusedVolumeBlocksNoDrain`.
