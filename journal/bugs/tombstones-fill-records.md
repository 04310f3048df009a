# Deleted volumes exhausted the drives' records, and their space was freed late

**Found by.** An independent tester (a model) of overload. Scripts: `deleted_volumes_exhaust_root_records`, and the earlier `deletion_waits_for_volume_scan`, which had regressed.

**Symptom.** On drives of 128 MiB, every `volume create` timed out after 750 deletions, and restarted replicas never caught up. With 14,000 volumes, a deleted volume kept its space for over 60 s.

**Cause.** A tombstone was a record that was never erased. A replica kept a slot that its drive had refused, and listed it to its peers. The sweep found tombstones by listing every root.

**Fix.** A replica replaces a tombstone's slot with a range of volume ids, in an update that needs no space, so a filled drive recovers at its start. Every shard fetches recent ranges and
one page of the others from a random drive twice a second. Ids are consecutive, so each drive's ranges join across root groups, and their number follows the volumes that exist.
The sweep joins a drive's ranges with its units, and forgets deleted volumes. A refused slot stays out of memory. Creation is refused by name at three quarters of the records' space, and
catch-up and groups may now use seven eighths. My first limit for creation was 11/16, which no longer held the 300 clones of an existing test.

**Rejected.** A floor below which a missing root means a deletion makes absence evidence (B7). A bitmap for each root group is smaller than slots, but still grows with every volume.

**What remains.** An id that never had a root, such as an image's, divides two ranges for good. That costs 49 bytes on each drive. A drive needs about that for each volume
of the cluster, so with 70,000 volumes one below 4 GiB would refuse the ranges, and its replicas would not catch up. A tester found that by reading.

**Tests.** `VolumeChurnTest`. All but `DrivesFromBeforeADeletionLearnIt` failed without the fix.

**Cost.** New records `deleted/LAST` and a new method. An earlier release ignores the ranges, so after a downgrade a drive keeps any units of deleted volumes that it still has. Every drive
writes a record after each deletion. Any storage node can make the others take a volume for deleted; before, any member of any root group could make them delete its units.
