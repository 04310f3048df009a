# An old drive with units of another index was never repaired

**Found by** an independent tester (a model; part: stripes), with `old_drive_keeps_other_unit_index`.

**Symptom.** A drive left a group, rejoined it at another index, and then restarted on an older image. The health was `ok` with 6 to 20
missing units, and a loss within the guarantees destroyed data.

**Cause.** Members compare sums of stripe ids, which a unit of the wrong index satisfies. Had a listing found it, the rebuild would have
failed for good, because a drive stores one unit of a stripe and nothing erased the old one.

**Fix.** The digest has to stay equal among members, so each drive counts its intact units by index instead. A member treats those of
another index like damaged ones: they start a listing, count as missing, and are rebuilt. The old unit is erased only when its verified
replacement is in memory, and the current group still gives the drive that index. That check also stops a rebuild that ends after its drive
has left the group, which the tester suspected as a second source. Drives that are already affected repair themselves.

**Test.** `OldImageReplacesItsUnitsOfAnotherIndex` failed before.

**Limit.** A unit of another index is never used as a source, so it does not help once more is lost than the code tolerates.
