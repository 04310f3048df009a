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
before. A mount point that has other files stays open, with the expected failure `absent_share_with_files_gets_a_repository`; only
`--no-create` detects it. A claim that no fix exists was wrong, as a second reader (a model) showed: fstab, or a record of the URLs
used before, can tell it from a local directory, and requiring `--create` for every new repository would end it. None was tried.
The script's share is a plain directory, so its first
backup now needs `--create`.
