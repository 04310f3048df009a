# A restarted etcd member waits while another one is dead

Known from an earlier review by a model. With one of three members dead, a restart of a second stops failover
until the third returns or an operator acts.

## Cause

From the two remaining disks, a current disk cannot be told from an old one beside a survivor that lagged
([etcd-member-startup.md](../decisions/etcd-member-startup.md)).

## Status

Open by design: starting could forget a commit. The nodes would detect that only if a witness runs. The
documented way out works.

**Tried:** a member starts once it has heard from a majority. `OutdatedMajorityWaitsForTheOnlyCurrentDisk` then fails: two outdated members form a quorum, which
lacks a commit. The change was reverted.

**No rule on the two disks helps.** In both runs A is cut off and B's disk is copied. In the first, B and C then commit, C stops, and B returns to the copy. In the
second nothing is committed, C stops, and B restarts. A and B have identical bytes. The first run has one rolled-back disk, so it must wait for C.

**Rejected on paper:** removing a silent member while the others have a quorum. A restart then needs no third member, but a member that was only cut off no longer
replaces a second one that dies.

## Test

`EtcdMaintenanceTest.OperatorRestoresTheQuorumAfterOneDeathAndOneRestart` follows the advice in the log, and
then adds a replacement. The wait before that is its expected failure.

A second reader (a model) found that the argument holds only for the members' own disks. The fix that is left to try starts with a majority, and lets the managers act only after a quorum of
metadata replicas has confirmed its position. The coded attempt lacked that half.
It was not coded: a member would vote from an old disk, which the documents promise it never does, and it cannot protect what no replica has yet, such as a lease that a host acts on.
