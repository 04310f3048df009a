# A host and a storage node shared a journal

Found by an independent tester (a model), whose part was "restore". The script is `shared_state_directory.py`.
A restore then shrank a volume and lost an image.

## Cause

Both wrote `metadata-0.journal`. The host's compaction wrote back the replica that it had loaded at its start,
and the storage node's later changes gave that a current position.

## Fix

A node locks its state directory. If a node of another name holds it, it uses the subdirectory `node-NAME`
from then on. A keeper fetches a complete replica after each start, which repairs journals that were mixed
before.

## Test

`test_second_node_in_a_state_directory_has_its_own_journal`.

## Costs and alternatives

The first fix refused the second node. That broke configurations that share the default directory, among them
`test_daemons.py`. After an upgrade the second node begins with an empty journal, because the shared one is
not its own. A process of the same name keeps the directory, because one that hangs on a dead device keeps its
lock.
