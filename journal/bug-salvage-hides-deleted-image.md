# The salvage of a clone whose image was deleted lists no lost block

Found by an independent tester (a model), whose part was the latest fixes. The script is
`salvage_hides_deleted_image.py`.
The copy has zeroes for the image's data, and `unreadable_bytes` is 0.

## Cause

Inferred: the image's released chunks read as holes, and the salvage does not check that the image exists.

## State

Open; no fix was tried. It could list the blocks that the clone has not written.
`test_salvage_hides_deleted_image.py` is an expected failure.
