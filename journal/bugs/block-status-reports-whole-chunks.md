# Block status reported discarded blocks as data

An independent tester (a model) noted it as a lead, and it has no script. With 4 KiB of data in each of 1,023 chunks,
one request reported 1,023 MiB of data.

**Cause.** A storage shard reads at most 256 block tables for a request, and a host asked about 8,192 chunks at a time.

**Fix.** A range of a guest's size, up to 4 GiB, is searched 256 chunks at a time. With 4 MiB chunks that takes up to five round
trips instead of one. A chunk whose replicas do not answer is still reported as data.

**Test.** `test_block_status.py`.
