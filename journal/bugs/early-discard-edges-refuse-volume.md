# One crash refused a volume after misaligned discards on a full backend

Found by an independent tester (a model). The script is `early_discard_edges_refuse_volume.py`. Recovery called
two intact logs corrupt. No release had this bug.

## Cause

Recovery takes a record for committed if 4.5 MiB of data follow it. The partial blocks of a discard that passes
waiting writes are data records, and their admission ignored that limit.

## Fix

They wait at the limit of uncommitted bytes, as every other data record does. A commit needs no space on the
backend, so they still pass the writes that do. The zero records of a discard do not count in the inference.

## Test

`WriteSchedulerTest.EdgeOfEarlyDiscardWaitsAtLimitOfUncommittedBytes`.
