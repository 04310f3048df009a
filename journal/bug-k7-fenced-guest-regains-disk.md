# A fenced guest could regain its disk (K7)

Known from the documents and from earlier testing. It needed a cloned machine with the same machine id, or an
export that 0.1.0 had created.

## Cause

The managers recognized a returning original only by its boot id among the last 16. They missed it once it had
rebooted, or its clone had rebooted 16 times.

## Fix

A host lists its boots in its state directory and sends the list when it registers. After a reboot the list
has the registered boot. An original that returns after its clone lacks it, and gets new socket paths.

## Test

`MachineHistoryTest.OriginalThatReturnsAfterItsCloneGetsNewPathsDespiteReboots`.

## Costs and alternatives

A reboot with an older or another state directory now changes the paths too. A host that has recorded only one
boot is judged as before. Two cases have no fix:

- The first start of a clone presents the same bytes as a reboot of the original, whose VMs must keep their
  paths. A saved VM that was cloned with the disk therefore reaches the volume there.
- 0.1.0 gave a fenced guest and its successor on the same host one path and one export name, and neither
  protocol carries anything else. Refusing that path refuses both, so the running VM would lose its disk in
  the upgrade. A detach or a migration ends the path for good.
