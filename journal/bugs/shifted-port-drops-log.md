# Another shard's empty log ended a fragment

Found by an independent tester (a model), whose part was "operator's tools". The script is
`shifted_port_drops_log.py`. A host restarted with its port higher by one, and its volumes lost their dirty
data.

## Cause

The holder still had the old address of shard 1, where shard 0 now listened with the same certificate and
device generation. No mirror request named a shard.

## Fix

An inspection carries the shard key, and another shard refuses it. A host is inspected before it is chosen for
a copy, and before a repaired copy counts.

## Test

`CopyServiceTest.ShardAtAddressOfAnotherShardReportsNoCopy`.

`ShardAtAddressOfAnotherShardReportsNoCopy` was written with the fix.
It was seen to fail only later, when the check of the shard was removed.
