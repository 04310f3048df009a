# Faulty links, planned stops and added drives

The rejected options were compared on paper.

## Naming a link

When hosts could not reach a storage node, or its port dropped jumbo frames, `status` blamed a drive: "suspended because it was
slow or unreachable", or "has missing or damaged units".

| Option | Result |
|---|---|
| Each host lists its failed connections in its report | A failure outlives its cause on an idle connection, and the report would wait for the back thread |
| Every host pings every node | Three million pairs in a fleet of 5,000 hosts and 600 servers |
| Reports stay in a manager's memory | Another manager's `status` lacks them |
| A report marks the drive in the table, and `status` has three hosts test that link (chosen) | No cost without a fault, and never stale. It misses links between hosts, and between storage nodes |

The first version reported only failed requests. With a wrong MTU on a real bridge it named nothing, because no request fails:
the write waits for as long as the server answers pings. A ping that is stuck behind such a write now causes the report.
A random scenario then found that the test used a lost drive's outdated address, which kept the health `degraded`.
The test uses a new connection, since a dropped frame would block a shared one.

## Planned stops

A reboot outlasts `replacement_delay`, so it rebuilt all of a server's drives. A longer delay for all absences would lengthen the exposure after real
failures, and an operator's flag can be forgotten. So the server announces SIGTERM, as hosts do. The deferral ends as soon as a drive of
another node is absent. The normal delay counts from the deferral's end; otherwise the first poll of the restarted, still loading server would start the rebuild.

## Added drives

SIGHUP opens each configured drive whose inode is not open, so one rule covers additions, replacements under the old path, and drives that were missing
at the start. Following the file's modification time was rejected, because a half-edited file would create devices. Only empty drives are accepted, so
the checks for foreign, converted and rolled-back drives stay in the start-up path alone.
