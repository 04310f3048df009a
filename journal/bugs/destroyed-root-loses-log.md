# A destroyed root also lost the writes in two intact logs

An independent tester (a model) found it in its part `leads`. The script is `destroyed_root_loses_intact_log`.
The volume was refused, and the salvage failed with `cannot read the root`.

**Cause.** Recovery and salvage both needed the root, and only the root held the volume's key.

**Fix.** The [copying salvage](lost-map-page-loses-volume.md) reads the log without a root, and lists every other block
as unreadable. The managers keep a copy of the wrapped key in the volume's record. They take it from the root, and not
from the creating command, because a repeated creation generates a key that the root does not get.

**Test.** `LostMetadataSalvageTest.CopyHasTheEncryptedLogOfADestroyedRoot`.

**Cost.** A record has about 95 more bytes, and one more write after each creation and rotation. Metadata backups hold
wrapped keys.

**Not fixed.** The destaged blocks stay lost, although their stripes may survive: only the root has the checksum that
leads to them. The key's copy follows the root by about half a second, and exists only if the root outlived the upgrade.
