# Export identity

## Problem

Sockets were named after the volume, and QEMU reconnects for as long as it runs. The lease protocol
fenced hosts correctly, but a guest was recognized by its path alone:

- A VM that a forced attach had fenced connected to the export of a later migration to its host. Its
  ring start moved the volume, and it overwrote the running VM's data.
- The guest of a deleted volume read and wrote another tenant's volume with the same name.
- A ring start on the source counted as a resumed guest. QEMU 10 also starts the rings of a VM that has
  migrated away when it reconnects, so a restart of the source undid a migration.

The simulator missed the first two because it created a guest with each export and destroyed it with
that export, so no guest ever reconnected.

## Options

| Option | Result |
|---|---|
| Recognize the process (`SO_PEERCRED`) and refuse those of ended exports | A host that was down when the export ended has no list, and a QEMU that had not connected yet is on none |
| A token in the NBD export name | vhost-user has no field for one |
| Refuse a new export while a client of the old one exists | A QEMU between two reconnect attempts cannot be seen |
| A stable symbolic link to a unique path | QEMU resolves it at each attempt, which is the original fault |
| A random token in the record | Works, but needs three new fields that each transition must carry along |
| **The volume id and the export id in the path** | Chosen. Both exist, neither is reused, and a restore advances both |

The cost is that a VM's definition changes with each attach, and that libvirt needs `--xml`.

## Exports of the previous release

They must keep their paths, and a new export must never get such a path. The first design stored the
lowest export id with a unique path in the volume's record. During an upgrade an old manager preserves
that unknown field, so an export that it creates on an old host would change its path when the host is
upgraded. A flag in the id itself (bit 63) has no such case: the old code copies ids and compares them
only for equality. New names end in `.ID.nbd`, which no old name does.

A guest that was fenced before the upgrade shares its path with an export of the old release on its
host, if there is one. Nothing distinguishes the two, so the changelog tells operators to end such
processes.

## What else had to change

| Finding | Change |
|---|---|
| An ended export keeps its connections for 10 ms, or while an NBD client stays. Its ring start counted for whichever migration the record had by then | The callback carries its export id |
| A forwarded read was checked only on arrival, so the source's guest read what the destination had written, for up to 200 ms or after a wait | It is checked again after the data was read, and refused once the destination has written |
| A killed host leaves socket files, which the next export used to replace | The host removes those without a listener when it starts |

A ring start no longer takes a volume back. A guest that resumes on the source and only reads is served
through the destination until its first write or `--abort`.

## Machines that share a name

The export id is in the volume's record, which names a host and no machine. A replacement inherited the export,
and a new VM used it there. When the old machine took the name back, it listened on the same path, and its
old guest overwrote the new VM's data.

| Option | Result |
|---|---|
| `attach --force` to the same name creates a new export | A VM that starts on the replacement from an existing definition needs no attach |
| Bind the export to the cache device or the state directory | Running guests would lose their disks with either, and a clone has both |
| Bind the export to a machine in the volume's record | Each migration step must carry the binding, and a replacement serves nothing until every volume is attached again |
| **Count the name's changes of machine in the node's record, and put the count in the path** | Chosen. The registration's transaction ends all exports of the host at once |

A boot id alone misses a guest that was saved to disk across a reboot, and a machine id alone misses a
clone, so both are used. The cost: a duplicate that holds the name for a moment ends the original's exports
although no VM ran on it.

A write that a stopped source left in its ring can still abort a committed migration after a restart of the
source. That reverts nothing: the volume returns only if the destination's fragment is sealed without a record,
and then the source's guest is still current.

## Simulation

Simulated hosts now listen on paths. The guests of all ended exports keep reconnecting to the paths that
commands once returned, while volumes move back to their hosts and a deleted volume's name is reused. The
operator's completed commands decide which exports have ended, not the hosts' records. About 10,000 seeds
found no further way past I24. Each fix was then removed in turn:

| Without | Failing seeds of 200 |
|---|---|
| Unique paths | 57 |
| The export id in the ring start's callback | 2 |
| The second check of a forwarded read | 15 |
| The rule for a ring start on the source | None, since a return is safe for the data. Three scripted tests fail |
