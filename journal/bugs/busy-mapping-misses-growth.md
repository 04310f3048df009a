# A mapping that was being written missed its growth

**Found by** an independent tester (a model) of the clients, with `busy_mapping_misses_growth.py`. A repeated `volume map` succeeded. On Linux 6.1 the device kept its
size after half of the growths. On a later kernel it grew, and 2 of 30 times a read of the new range got `EIO`. CSI's expansion runs the same command.

**Cause.** The kernel learned the size from one `stat`, and FUSE discards that reply if a write completes meanwhile.

**Fix.** When the sizes differ, `map` makes an empty change of the file's owner, whose reply always sets the size. It needs no new handler, so it works with the
running server of an earlier release. Repeating the `stat` was rejected, since a busy writer can win every race.

**Test.** `test_growth_reaches_a_device_that_is_being_written` failed before. The script passes; it was not repeated on Linux 6.1.

**Cost.** That change takes the file's lock, so a growth waits for a flush or discard that is in progress.
