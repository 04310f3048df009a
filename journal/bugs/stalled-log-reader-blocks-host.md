# A stalled reader of standard error stopped guest I/O

An independent tester (a model) found it in its part `environment`. The script is `stalled_log_reader_blocks_host`. Once the
pipe was full, a shard slept in its write.

**Cause.** The logger wrote on the calling thread.

**Fix.** Hosts, storage nodes and managers queue up to 4 MiB for a log thread, and count what they drop. An exit and an audit
line wait for the queue until it is a second old.

**Test.** `test_stalled_log_reader.py`.

**What failed.** The thread first started with the shards, so the lines about the device still blocked a start.

**Cost.** A crash can lose the last lines. The etcd wrapper forks, and still logs synchronously.
