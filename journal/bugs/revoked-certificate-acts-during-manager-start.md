# A starting manager executed the calls of a revoked certificate

Found by an independent tester (a model), whose part was operations. The script is
`revoked_certificate_acts_during_manager_start.py`. A revoked administrator deleted a volume, and reinstated its own
name, during a manager's restart.

## Cause

A call was authorized on arrival against the list in memory, which was empty after a start and outdated after a
partition. The call then waited for etcd and committed. The second check came after the operation.

## Fix

Before a command starts, the manager synchronizes its cache with etcd and checks the caller again. A query needs only
some list, loaded or stored, so `status` works without etcd. A node's control request synchronizes first if the cache is
not fresh.

Storing the list alone would not do: a manager that was down during the revocation has an old one.

## What failed

The first version logged `result="ok"` for every failed call: `co_return status` moved the value before the scope guard
logged it. The existing test of the audit log showed it.

## Test

`test_manager_that_missed_a_revocation_executes_no_call`. It fails on 4020294.

## Cost

One coalesced etcd read for each command. A manager that has never read etcd answers no query. A starting host or
storage node still uses its stored list until its first poll, because attached volumes must work without a manager; the
placement methods of a manager's node port also rely on the stored list until the cache has loaded.
