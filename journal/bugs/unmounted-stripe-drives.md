# Bug: stripes on the empty drives of nodes that lacked their mounts

Six nodes with 3+3 restarted with empty data directories, guests wrote, and the real directories came back.
With all six unmounted, no volume could be opened afterward. With four, the new blocks were unreadable. In
simulation, empty duplicates of two nodes had the same effect on groups.

An emptied drive is a new drive, and the old one counted as lost after a second. So the planner replaced
members by the empty drives, and created new groups on them in place of those that it could not repair.
Each step was right for one lost disk. The wrong assumption was that new drives fail independently: these
all vanish at the moment when the operator corrects the mounts.

## Options

| Option | Result |
|---|---|
| Wait `replacement_delay` before using such a drive | Only moves the loss to outages of more than 15 s |
| No new groups on it until the missing drive is rebuilt | Two of them could still replace two members of one replicated group |
| At most one rack of such drives in each group | Groups choose different racks, so by reasoning neither node finishes its rebuild |
| Such drives of only one rack in the whole cluster | Chosen. Losing them all is the loss of a rack, which every write survives (B2) |

A drive is provisional if it appears on a node that has a lost drive. It stays so until that drive's units
are rebuilt and four times `replacement_delay` have passed, or until the lost drive is removed or abandoned.
In a large outage some group is always beyond repair, so the state lasts as long as the outage.

`NoWriteDependsOnTheEmptyDrivesOfNodesThatLackTheirMounts` unmounts one to six nodes. Before the fix it
failed at two. On real processes with three, four and six, every block verified and the health was `ok`
within 8 s of the return, in one run each. In 480 seeds of the whole cluster, no group waited for
`node abandon`.

## Cost and limit

If disks of two racks are replaced within a minute and no other drive can take their units, the second
rebuild waits for the rest of that minute. A drive that has stopped being provisional is an ordinary drive.
So unmounting nodes of different racks one by one, each fully rebuilt, and then remounting them together, lost data.

Keeping drives provisional for good would need an operator for every second rack's new disk. Instead, a drive
reports its mount point. One whose mount point is a proper ancestor of a lost drive's is not used until that drive is
removed or abandoned (`RemountTest`). Old disks that are swapped back at the same mount points have
[their own file](returning-disks-get-writes.md).
