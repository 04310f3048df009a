# A repeated vhost-user write takes effect twice (open)

**Found by** independent testers (models) of the core, as checker violations in two random runs: `record_random_faults.py 108 150 heavy fuse` and
`7702 200 wide admin hostfaults`. Seed 108 did not repeat. `lead_repeated_vhost_write.py` produces the same shape every time, also on 094c9aa8.

**Cause.** The host and its holder end while a write is in the log but unanswered. Recovery keeps it, another client overwrites the block, and the frontend's
reconnection submits the write again. Reads can see the first write, the second, and the first again. This is the likely cause of both histories, and not a proven one.

No acknowledged write is lost to an older acknowledged one: the repeated write is still in flight, and overlapping requests in flight have no order. The
history is not linearizable, though. No fix was tried. One would store an id of each request in its log record, so that a repetition is only acknowledged.
There is no test in the suite.
