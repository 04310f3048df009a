# Processes and cache devices that share a node's name

## Problem

The managers knew a node by its name and believed whatever registered last. Two reports showed it:

- A host started once without its cache mount. It formatted an empty file, the generation went from 1
  to 2, and the real device then got 3. The open fragment listed 1, so the volume stayed refused.
- A paused host was replaced by a machine with its name. When it resumed, both took the lease from each
  other, because an acquisition checked only the name, and both acknowledged writes.

## Devices

| Option | Result |
|---|---|
| Refuse to format a missing device | It cannot tell a missing mount from a replaced disk, and a host must serve without a device |
| Put the format id in each copy | It changes stored fragments, and still needs a mark for each device |
| **Keep the former devices in the shard's record** | Chosen. A generation names a device's history, and returns with it. Stored fragments keep their meaning |

The list keeps every device that a fragment names and the four latest others. A fixed length would
lose the real device after enough starts on a root file system that is recreated at each boot.

The first version forgot a generation when an old image of the same device registered. The two share
a format id, and the image passes the original's mark once it has served for long enough, so no
comparison of marks separates them. The image now jumps to a range of marks of its own (generation
times 2^48) before it serves. An image younger than the last recorded mark, about 10 s, still counts as
the device itself, which is why a restarted copy never ends a fragment alone.

## Processes

| Option | Result |
|---|---|
| A registration lease that each node renews | Volumes would stop with the managers. Not built |
| A refused duplicate keeps retrying | It takes the name at the original's next pause, with an old or empty disk. Not built |
| **Probe the registered address; check the incarnation in each lease update** | Chosen. The copies' fences do the rest, as for any other lease change |

A ping cannot be the probe: after a restart the new process itself answers at that address. The probe
returns the incarnation. A host did not accept connections before it had registered, so the probe
would have cost every restart its 2 s timeout. The server now starts first and holds all other requests.
A simulated restart serves a write within 200 ms. Replacing a silent process takes about 3 s.

Recovery took any answer of the owner's device as proof that the old lease had ended. A clone has that
device too. Always waiting for the mirror's grant would add up to 1 s to each restart, so the
incarnation carries a hash of the device lock (boot id and inode), and only an equal hash is proof.

## Wrong guesses, and what the simulator found

- Probing and committing in one request. The client timed out and asked another manager; one saw
  silence and committed, the other saw the resumed original and refused. Both processes stopped. Now a
  request either probes or commits, and only shard 0 probes.
- Storage shards polled their node record every 2 s. The managers already poll the registered process,
  so a shard now asks only when those polls stop.
- A superseded host that got SIGTERM destroyed the services that its planned stop was using: 3 crashes
  in 2,600 seeds.
- Found by reading: a manager with a lagging cache could move a storage shard back to the superseded
  process, and a detach took a superseded owner for one that had ended.

## Limits

- Two copies of a running process's memory have one incarnation.
- A superseded owner and its mirror that are both cut off from everything else keep serving their guest.
  Nobody else can serve the volume meanwhile, so no answer is wrong.
- A volume whose fragments need two different devices of one host stays refused.
