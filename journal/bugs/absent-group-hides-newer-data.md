# Recovery skipped placement groups whose devices were absent

The author of two earlier fixes (a model) left this as a lead. It has no script, and both cases were reproduced in the
simulator as wrong reads.

| Step that skipped such a group | Result when its devices returned |
|---|---|
| The check for [a rollback of both logs](joint-log-rollback.md) | The old record had been served, and its destage replaced the newer data |
| The [rewrite of a dropped tail's blocks](lost-pending-tail-needs-operator.md) | A block changed to the dropped write between two reads |

## Cause

Both treated a refused read like a block that is lost for good. The guess that replicas catch up before they serve was
wrong: one returning device suffices, and the others are merged later.

## Fix

Both wait until a device returns or `node abandon` accepts the loss.

## Tests

`AbsentGroupTest`. `LatestCommitTest.QueryWaitsForGroupsWithoutDevices` replaces a test that required the skip.

## Cost

After a crash of both hosts, a volume with dirty data in such a group does not serve at all. Before, only that group's
blocks failed. After a drop, the volume's destage waits, as it does for any dirty block of the group.
