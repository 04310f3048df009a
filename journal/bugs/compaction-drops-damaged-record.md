# Compaction dropped the intact blocks of a damaged log record

An independent tester (a model) found it by reading, in its part `fixes_of_space`. It has no script. With one bad block
in each copy of a record, compaction on both hosts lost up to 64 acknowledged blocks instead of none.

**Cause.** The relocator read whole records, and replaced one that failed by an entry without data. It also gave up on
a device error after 30 s, even if the device failed every read. A record that replay had found damaged was dropped
without any read.

**Fix.** A damaged record keeps its pages and its original block checksums, and its entry has a flag. A sector is
replaced by zeroes, which fail its checksum, only after the 5 minutes for which the destage waits too. That time runs
only while the device reads other pages. The entries that an earlier replay wrote are converted when they are read.

**Test.** `DamagedRelocationTest`.

**Cost.** A full log waits for 5 minutes instead of 30 s for a bad sector whose other copy is unavailable. An earlier
release cannot read an entry with the flag.

**Limit.** If the batch header is corrupt too, no block of that copy can be verified, and its data is dropped.
