# A repeated restore makes a deleted image ready

Found by an independent tester (a model), whose part was the latest fixes. The script is
`restore_completes_deleted_image.py`.
New clones of the image read zeroes. Commit 200f777 has it too.

## Cause

`restore_images` takes any clone as proof of a complete image, even one whose record is unproven.

## State

Open; no fix was tried. It could skip unproven clones.
`test_restore_completes_deleted_image.py` is an expected failure.
