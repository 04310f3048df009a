# An old manager restored only the first page of a replica

Found by an independent tester (a model), whose part was "review of the restore fixes". The script is
`old_manager_restores_first_page.py`. With storage nodes that were upgraded before the manager, 1,650 of 7,001
volumes vanished.

## Cause

[The paged transfer](replica-sync-livelock.md) was negotiated in only one direction.

## Fix

The manager's request states that it accepts pages. Otherwise the keeper sends the whole replica.

## Test

`ReplicaTransferTest.ManagerThatDoesNotAcceptPagesGetsTheWholeReplica` plays the old manager.
The test fails if the keeper always sends pages.
