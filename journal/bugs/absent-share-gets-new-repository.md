# A backup to an unmounted share reported success

Found by an independent tester (a model), whose part was other systems' bug reports. The script is
`absent_share_gets_new_repository.py`. It created a second repository under the mount point.

## Cause

Every write created all missing ancestors, and nothing noticed that the path had come to denote another directory.

## Fix

The store creates nothing above its root. It holds a descriptor of the root, and compares it with the path before and
after each request. If the root is itself the mount point, an absent share looks like a first backup; `--no-create`
refuses that.

## Test

`test_backup_to_an_absent_share_fails`. It fails on 4020294.

## Cost

The repository's parent directory must exist.

## An empty mount point

The fix missed the usual case: the mount point stays as an empty directory, as the repository's path or its parent. A first backup
now refuses an empty directory on which nothing is mounted, unless it has `--create`. The same test covers both paths, and failed
before. The script's share is a plain directory, so its first backup now needs `--create`.

## A mount point with other files

A claim that no fix exists was wrong, as a second reader (a model) showed. The cluster now records each directory into which it was backed up, and a
missing `config` there needs `--create`. `test_backup_to_an_absent_share_whose_mount_point_has_a_file_fails` was an expected failure before.

**Rejected.** A record on the client, because a scheduled container keeps none. fstab, which omits mount units. `--create` for every new repository, which
would break each script of the released manual.

**What remains** is the first backup to a path, which is stored where the operator asked. A path of release 4020294 is recorded at its next backup.

**Cost.** Two calls to a manager for each backup into a directory, and one etcd key for each path. Two machines with a local repository under the same
path need `--create` on the second. A caller without the right to back up no longer leaves an empty repository.

**A bug of the fix.** Every backup into a directory failed while the managers still ran 4020294, as a tester of the fixes showed with `backup_fails_with_previous_managers.py`. Such managers
now count as knowing no path. That script passes. `test_previous_manager.py` hides the new method behind a proxy, and fails with the fix reverted.
