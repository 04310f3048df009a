# A host and a storage node shared a journal

Found by an independent tester (a model), whose part was "restore". The script is `shared_state_directory.py`.
A restore then shrank a volume and lost an image.

## Cause

Both wrote `metadata-0.journal`. The host's compaction wrote back the replica that it had loaded at its start,
and the storage node's later changes gave that a current position.

## Fix

A node locks its state directory, and exits with 2 if a node of another name holds it. A keeper fetches a
complete replica after each start, which repairs journals that were mixed before.

## Test

`test_second_node_is_refused_a_state_directory_that_is_in_use`.

## Costs and alternatives

Two roles that shared a directory need separate ones before the upgrade. A process of the same name is not
refused, because one that hangs on a dead device keeps its lock.
