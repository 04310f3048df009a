# Two halves of the keepers each confirmed commands

Found by an independent tester (a model), whose part was the review of the restore fixes. The script is
`disjoint_write_quorums.py`. One half did so after a rollback, and the restore then refused every volume.

## Cause

[Write quorums](restore-undoes-confirmed-commands.md) intersected every restore quorum, but not each other.

## Fix

A half counts only if it spans two racks and has the last name. The restore takes the branch
whose keepers could confirm commands, which proves it if every keeper is present. With two managers that still
failed: the second new term began after the true branch's end, and so looked like its continuation. The sources' term lists now decide that.

## Test

`KeeperQuorumTest` checks every subset of five layouts. `RestoreFaultTest.RackThatMissedACommandDoesNotUndoItAfterARollback`.
Both failed without the fix.
