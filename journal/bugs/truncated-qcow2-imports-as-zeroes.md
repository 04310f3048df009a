# A truncated qcow2 file was imported with zeroes

Found by an independent tester (a model), whose part was backups, transfers and keys. The script is
`truncated_qcow2_imports_as_zeroes.py`. Half of the volume's blocks differed, with exit code 0.

## Cause

QEMU reads beyond a file's end as zeroes.

## Fix

The import walks the L1 and L2 tables, and refuses any range beyond the end, and the `corrupt` flag. `qemu-img map`
would not do, because a missing L2 table reads as unallocated. A file with the header of another image format or of a
compressor needs `--format raw`.

## Test

`test_truncated_qcow2_image_is_refused` and `test_other_image_format_and_reserved_names_are_refused`. They fail on
4020294.

## Cost

A cut within the last sector of a compressed cluster is not detected, because the format counts sectors.
