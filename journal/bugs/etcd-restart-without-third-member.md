# A restarted etcd member waits while another one is dead

Known from an earlier review by a model. With one of three members dead, a restart of a second stops failover
until the third returns or an operator acts.

## Cause

From the two remaining disks, a current disk cannot be told from an old one beside a survivor that lagged
([etcd-member-startup.md](../decisions/etcd-member-startup.md)).

## Status

Open by design: starting could forget a commit. The nodes would detect that only if a witness runs. The
documented way out works.

## Test

`EtcdMaintenanceTest.OperatorRestoresTheQuorumAfterOneDeathAndOneRestart` follows the advice in the log, and
then adds a replacement. The wait before that is its expected failure.
