# A fenced guest could regain its disk (K7)

Known from the documents and from earlier testing. It needed a cloned machine with the same machine id, or an
export that 0.1.0 had created.

## Cause

The managers recognized a returning original only by its boot id among the last 16. They missed it once it had
rebooted, or its clone had rebooted 16 times.

## Fix

A host lists its boots in its state directory and sends the list when it registers. After a reboot the list
has the registered boot. An original that returns after its clone lacks it, and gets new socket paths.

That list cannot tell a clone's first start from a reboot, and it took a reboot with an older state directory for
another machine. The first guess was that nothing could tell them apart, but the hardware does. A host now also registers its
network adapters' permanent addresses, and a new boot that shares none is another machine. The list decides only if one of
the two boots saw no adapter. A tester found that such a boot erased the recorded adapters; it now keeps them.

## Test

`test_cloned_machine.py`, and `MachineHistoryTest.OriginalThatReturnsAfterItsCloneGetsNewPathsDespiteReboots`.

## Costs and alternatives

Replacing all adapters at once changes the socket paths. The DMI product UUID would survive that, but only root can read it.

## Exports of 0.1.0

Take two histories under 0.1.0 that end with volume V attached to host H.

1. Guest A is started on H, V is forced to another host and back, and A has exited. Guest B is then started.
2. The same, but A still runs and B has exited.

0.1.0 printed the same path and export name for A and B, and it recorded nothing about its clients. So etcd, the devices and
the bytes that the surviving guest sends are equal in both. The upgrade must serve B in the first history, since VMs keep their
disks and paths, so it serves A in the second. The process's start time does not help: 0.1.0 stored no time of attachment, and A
may have been saved and resumed. `test_upgrade.py` requires the very path whose absence the expected failure
`test_guest_fenced_by_first_release_reaches_no_export` asks for. A detach or a migration ends that path for good.

The two histories need different answers only while B must keep its disk. That requirement was dropped: such an export now has the paths of a later one,
which neither guest knows, and the operator starts B with those that `volume attach` prints. For the same reason a new boot without a network adapter counts as another
machine. Its VMs have ended with the reboot, so the cost is an update of their definitions.
