# A manager that restarted on a rolled-back etcd accepted revoked certificates

The journal's entry on revocation admitted it. A revoked administrator could run `status` and `metadata restore`.

## Cause

Only hosts and storage nodes stored the list.

## Fix

A manager stores it in its `state_directory`. It replaces that copy only by a higher revision, or by a record of another
cluster. An emptied etcd has another cluster id but no record, so it reinstates nobody.

## What failed

The first test only expected the revoked certificate's restore to report an error, and passed on 4020294: the restore
ran, brought the list back, and only then denied its caller.

## Test

`test_manager_keeps_its_revocations_when_it_restarts_on_an_emptied_etcd`. On 4020294, without its wait for the file, the
revoked certificate's `status` succeeds.

## Cost

Managers have a state directory. One that never saw the revocation, and starts on an etcd that has lost it, still
accepts the certificate until the restore.
