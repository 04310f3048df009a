# CSI formatted a volume whose first block was zero, and kept a half-written XFS

An independent tester (a model; part: drivers) found it. Script: `csi_formats_volume_with_data` and
`csi_interrupted_mkfs_blocks_volume`.

A volume whose first 4 KiB had been zeroed, as a salvage does to an unreadable block, was staged as an empty file
system. A node's loss during `mkfs.xfs` left a volume that no node could mount.

**Cause.** Blank meant no signature and 4,096 leading zeroes, and a signature meant a complete file system.

**Fix.** Only a volume for which `base:allocation` reports no data is formatted. That alone would refuse every
interrupted format. So `mkfs` formats a sparse file, the plugin writes a marker to the first block, copies the rest, and
replaces the marker last. A volume that starts with the marker is formatted again.

**What failed.** No place on the device survives every `mkfs`: both kinds clear its start and its end. A label in the
cluster is out of reach, because nodes have read-only certificates.

**Test.** `test_volume_with_a_zeroed_first_block_is_not_formatted` and `test_interrupted_format_is_repeated`.
The second interrupts the new code, so only the script shows the earlier failure.

**Cost.** The package depends on `python3-libnbd`. A format needs temporary space in `/var/tmp` for the file system's
journal. A volume that an earlier release left half formatted is not repaired, because its in-progress flag cannot be
told from damage.
