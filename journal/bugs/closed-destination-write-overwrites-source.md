# A closed connection's write on a migration's other export overwrote an acknowledged write

An independent tester (a model) found it. The script is `closed_destination_write_overwrites_source`. The client of a cut-off destination exited with a write
pending. After the partition, that write moved the volume and replaced a later write of the source.

**Cause.** Such a write was dropped only when another request of its own export began. The other host's requests never arrive there.

**Fix.** While a migration is open and an export cannot admit writes, it assumes that the other host has accessed everything. It drops its closed connections'
writes before they demand the volume, and again just before it admits the first write, when the other host's lease has ended.

**Test.** `test_write_of_a_closed_connection_to_the_other_export_is_dropped`.

**Cost.** A client that shuts down its sending side before its first write has moved the volume gets `EIO` for it.

This missed [writes that the source had already admitted](closed-source-write-aborts-migration.md).
