# A dead NBD client's unread write changes a block between two reads

Found by an independent tester (a model), whose part was the latest fixes. The script is
`half_closed_unread_write_changes_block.py`.
The client is behind a relay, and the reader was already connected. Commit 200f777 has it too.

## Cause

`admit_request` compares a half-closed connection's write only with later modifications, and not with later reads.

## State

Open; no fix was tried. The group's history could record reads too.
`test_half_closed_unread_write_changes_block.py` is an expected failure.
