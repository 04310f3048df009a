# Drivers for OpenStack and Kubernetes

A cloud attaches disks through its platform's driver. Both drivers are Python on the gRPC API, because Cinder and Nova require Python and one client can then serve both.

## Who may fence

A connection request from a second host can be a live migration, an evacuation or a mistake.

| Option | Result |
|---|---|
| Force every attach | A live migration would fence its own source |
| Force if `status` shows the attached host down | A host process that restarts under a running VM is down too |
| **Fence only when the platform removes that host's attachment** | Chosen. Nova's evacuation and Kubernetes's out-of-service taint both do that first, and `DetachVolume` seals the log through the mirror just as a forced attach does |

`DetachVolume` names no host, so a late removal for host A could detach host B. The client therefore binds the command, then reads the volume, and then decides.
An attachment that changes after the read makes the binding outdated. This needed no change in the managers.

The first version prepared a migration whenever Cinder had a record for the attached host. After an administrator's `os-reset_status`, another instance could then have taken
the volume by starting. Now all records must belong to one instance.

## Nova without a patch

Nova rewrites a migrating guest's disks by their `<serial>`, which libvirt does not take for vhost-user, and each export has a new socket path.

| Option | Result |
|---|---|
| A symbolic link with the same path on every host | Not built: a fenced QEMU that reconnects could reach a later export (I24) |
| **A subclass of the libvirt driver that finds disks by alias** | Chosen. It overrides two private methods, so a new Nova release needs the test again |

Adding a memfd `<memoryBacking>` in the subclass looked simpler for operators than `file_backed_memory`. But Nova strips that element's source and access mode from every migration
that is not file-backed, and libvirt then rejects the XML.

## A block device

The test machines have no nbd or ublk module. `nbdfuse` under a loop device works, but has one size and no reconnection, so a host's restart would give a file system I/O errors.
Our FUSE server repeats a request on a new connection until a manager says that the export has ended.

Its first version asked the host for the size in `getattr`. With one host paused, publishing a volume on *another* host hung, since `findmnt` examines every mount point.
The size is now fetched in `open`.

| Random 4 KiB writes a second, one fio run of 2 s on tmpfs and a busy machine | Mapped device | NBD directly |
|---|---|---|
| Queue depth 1 | 2,100 | 8,700 |
| Queue depth 16 | 19,500 | 40,000 |

The loop and FUSE layers cost about 350 µs a request there. The kernel's nbd driver or ublk would avoid them where they exist.

## Snapshots in CSI

CSI's snapshots have global names and may outlive their volume. Images have both properties, but creating one reads the whole map. So the plugin uses snapshots, refuses to delete a volume that has
some, which the specification allows, and scans the list for the name. That is the one call whose time grows with the cluster, by about 10 ms for each 1,000 snapshots; a name filter in `ListSnapshots` would remove it.

## Times at 10 and 10,000 volumes

The tables are in the [OpenStack](../measurements/first-stripe-runs.md#cinder) and [Kubernetes](../measurements/first-stripe-runs.md#csi) guides. Only the lists and the snapshot scan
grow. `GetStatus`, behind the capacity reports, does not with detached volumes; 10,000 attached ones were not measured.

## Smaller findings

- Capacity was first computed as two thirds of the raw space. A small cluster stores three replicas, so that was twice too much. `ClusterStatus` now has the code's data fraction.
- gRPC blocks all of eventlet's green threads, so Cinder's calls run in its native thread pool. A channel's Python locks are green there, so each call takes a channel for itself.
- `drivers/csi.proto` was compared once with the descriptor of the specification's v1.11.0: all of its 242 messages, fields, enum values and methods agree.
