# Open: a revoked administrator can restore the metadata

Found by an independent tester (a model), whose part was the review of the fixes. The script is
`revoked_admin_restores_metadata.py`. It takes a manager that was down during the revocation, and an etcd that has then
lost it.

## Cause

That manager's stored list is older than the revocation, and only the hosts and storage nodes have the newer one. A
restore must be possible in that state, so the call is checked against the stored list.

## Fix

None. The manager would have to get the list from the nodes before it accepts a restore, and to trust it only with a
manager's signature, since one node could otherwise lock out every administrator.

## Test

`test_manager_that_missed_a_revocation_refuses_the_name_on_an_emptied_etcd` is an expected failure. It requires that the
name is refused after the restore.
