# A drain that leaves too few servers for the code

`test_every_node_is_replaced_online` grows a cluster from three storage nodes to six, and removes the first three.
On stripes the first removal never ended. With six nodes the managers choose 3+3, and each of those groups has a unit on
every node, so no member has a replacement. The same holds for eleven nodes with 8+3. Chunks had no such case.

| Option | Verdict |
|---|---|
| Refuse the drain | The usual way to replace a small cluster's hardware would be impossible |
| Put two units on one server | 3+3 on three servers no longer survives a rack and a server, and a drive stores one unit of a stripe |
| Let the servers recode | A stripe's id, group and checksums are in its volume's map, which only the lease holder changes |
| Recode every stripe that is wider than the usual code | The usual code also narrows when a server is down for 15 s. A reboot would rewrite the cluster |
| **Close the groups, and let the holders collect them** | Chosen. It reuses collection and root leases, and only an operator's drain starts it |

A closed group gets a new version, so its members refuse the writes of hosts that do not know yet. Once they have all caught up
under that version and store nothing, it is retired. It keeps its members in the table: if all of them were rolled back when
it seemed empty, and return, it is closed again instead of lost. That costs one etcd key for each retired group.

Recoding takes space (1.4 to 2, or 2 to 3 raw bytes for a byte), and collection may use the reserve only to free more than it writes.
So it stops at 85% full. That alone was wrong: a tester drained one of six small nodes at 73%, one round took the cluster to 100%, and
writes still waited after `node undrain`. A group now closes only if all data would fit under the narrower code. Detached volumes all get a root lease, once a minute, because nearly every
volume has a stripe in some closed group, and only storage servers may list a group.

Removing three of six nodes under a detached volume of 24 MiB takes under 10 s, the cluster's start included. It was not
measured at a larger size.

The random server faults then showed drains that took five minutes: a drive that missed a deletion kept the unit, and so its group, until
the volume's next periodic checkpoint. A checkpoint now follows the last relocation, and each change of the closed groups.
