# Replaced disks that returned together got new groups

**Found by** a model's reading of the [fix for missing mounts](unmounted-stripe-drives.md) (K3).

**Symptom.** The disk of every node was exchanged and rebuilt, one by one. Then all old disks were inserted again. The managers created root groups and unit groups on them, so
a new volume could be written there. It vanished when the operator corrected the mistake.

**Causes.** Only a drive that the table lacked became provisional, and a root group remembers its former members. So the old disks were ordinary drives. With that fixed, the
test still failed: no rack was admitted while all provisional drives were suspended, none was then deferred, and their restart ended all suspensions in the same round.

**Fix.** A drive that no group writes to becomes provisional while its node lacks a drive that a group needs. Its minimum time as such counts from then. All provisional drives
are deferred while no rack is admitted, and one that only serves old units does not take the admission from the rack in use.

**Test.** `RemountTest.NoWriteDependsOnReplacedDisksThatReturnTogether` failed before.

**What no fix can change.** Volumes wait while the new disks are out. Take run A, in which each disk is replaced for good, and run B, in which the old disks later come back. Until
then every machine has the same bytes in both. A must rebuild onto the new disks and accept writes, so B does too. After the exchange in B, those writes exist only on disks that
no machine has, which is the loss of several racks at once. The volumes wait, and serve again with the new disks.

**Cost.** After the correction the groups list the old disks as outgoing, and the health is `critical` until `node abandon` or `drive remove` gives them up.
A returning disk can also delay another rack's rebuild by up to a minute, as a new one does. By its log, that is why seed 4100661, one of 1,200, was not healthy within 60 s.
