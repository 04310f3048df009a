# A replaced etcd member stayed a voter

Found by an independent tester (a model), whose part was "restore". The script is
`replaced_etcd_member_stays_voter.py`. After a replacement at another address etcd had four voters with health
`ok`, and one more failure ended the quorum.

## Cause

The wrapper found its predecessor only by peer URL, and `status` never read the membership.

## Fix

A member removes every other one with its name. `status` is `degraded` while etcd has more members than the
manager's configuration.

## Test

`EtcdMaintenanceTest.ReplacementAtAnotherAddressRemovesItsPredecessorForGood` and
`MemberThatIsNotConfiguredIsReported`.
Each fails with its part of the fix disabled.

## Costs and alternatives

A member with another name is only reported. Removing it would let one outdated configuration expel a working
member.
